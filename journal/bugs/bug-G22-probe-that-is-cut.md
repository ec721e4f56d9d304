# G22: live commits were thrown away when the probe for a replay was cut

**Found by** a model-run check of the fix for [Q25](bug-Q25-host-that-replays-nothing.md).

**How it showed.** After `drop-backlog` and a reconnect, a host with no replay sent commits, and none was delivered. It sat behind a proxy with an idle limit of 60 s, or restarted within 90 s.

**Cause.** Any end of the second connection counted as "this host takes one subscription", and the commits in hand were given up for a replay.

**Fix.** Once a second connection has stayed open for 2 s, an end shows nothing. The probe dials again, until the host has answered or been silent for 90 s in all. The live connection is pinged meanwhile, so that a proxy keeps it.

**Cost.** If the host goes away during the wait, the commits in hand wait for up to 5 minutes. What a host with no replay writes between its restart and the end of the wait is found by a resync, like all that it writes while it is not connected.

**Test.** `TestAProbeThatIsCutLosesNoLiveCommitAfterADrop` (regress/repair). It does not cover the pings.
