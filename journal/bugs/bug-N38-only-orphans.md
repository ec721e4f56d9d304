# N38: after a restore, a store with the only orphans could be removed

**Found by** a model-run check of the operator's tools.

**How it showed.** `cluster remove` of the surviving node lost all 200 events, and a restart of it had consumers told that they were lost.

**Cause.** Orphans are in no catalog, so neither the drain nor the guard against calling events lost counted them.

**Fix.** A store's needed orphans count as its extents, and a draining store counts one until it has told this leader what it has. Within a retention of a jump, nothing is lost while a store is down and not written off (`upkeep/holders.go`).

**Not done.** Orphans are still not copied. They have as many copies as survived, until they are written again, about 40 s after the start. Hurrying that would also have set off the giving up of damaged events.

**Test.** `TestAStoreWithTheOnlyOrphansIsWaitedFor` fails at afaf386.
