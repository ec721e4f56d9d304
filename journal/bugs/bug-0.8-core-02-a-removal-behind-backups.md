# A removal never ended behind backups, and a former store kept their files

**Found by** a model-run check (core/02 and core/05).

**How it showed.** With stores full of the extents that backups name, `cluster remove` never ended, and a store of 24 MB fetched 270 MB. And a node that had given up the role `store` kept those files for a retention.

**The cause.** A store counts the room of such files as free, since they give way to the feed. So it never seemed too full to inherit one, fetched it, and deleted it for room. And nothing let a store that leaves delete its own.

**The fix** (`upkeep/bequests.go`). A file that gives way goes only to a store that is not in its last quarter with those files counted. Files of kept records do not give way, and keep the old rule, or extents would keep them from being handed on. A former store deletes a file once no store has yet to fetch it, and only while every store is up and has reported.

**Cost.** A backup's extents can end with fewer copies while the stores are over three quarters full. Segments have their events.

**Tests.** `test/regress/stores/heirs_test.go`. With disks of one size the removal ended without the fix too, since simulated copies arrive before the feed takes any room. So the new node's disk is smaller.
