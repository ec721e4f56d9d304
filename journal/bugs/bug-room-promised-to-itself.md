# A host waited for room that was kept for itself

**Found by** a test of kept records that failed in some runs.

**How it showed.** In `TestAStoresAbsenceBesideAFullOneCostsNeitherTheFeedNorAnImport`, the only host was throttled at its 18th commit, with 45 MB free. Its first 21 commits showed that in 2 of 5 seeds, and in none of 7 on 1879d136, whose rule is the same.

**Cause.** The leader promises room to the hosts that are not large, and counted that host among them: all 45 MB. Its reader's estimate is ahead of the leader's, took it for large, and so left it nothing.

**Fix.** The largest host is never among those to whom room is promised.

**Elsewhere.** Another host that crosses the line can still wait for its own part of the promise, until the leader hears of it.

**Test.** `TestAnOnlyHostThatBecomesLargeLeavesNoRoomToItself` fails without the fix.

**Cost.** None measured.
