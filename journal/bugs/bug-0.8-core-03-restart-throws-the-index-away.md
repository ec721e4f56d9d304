# core/03 and edge/08: a warm start threw away every index and every follower's copies

**Found by** model-run checks of the core and of the edge (`finds-0.8/core`, `finds-0.8/edge`).

**How it showed.** After a warm restart of a lone node or of most voters, lookups got 503 until all kept records had been read again. Each follower closed its consumers and dropped its history.

**Cause.** Such a start [draws a new history](../a-restart-is-a-pause.md#the-design), so that the bucket exposes a copy from the stop. Indexes and followers took any other history for one whose seqs may mean other events.

**Fix.** The state also keeps the history that the last jump began, the *lineage*. The list of kept files and the follower's word name that. So the deaths, the places of files and the cache of redactions outlast the start too, and all of them outlast `adopt-archive`.

| Option | Why it lost |
|---|---|
| Draw no history at a warm start | A copy that was taken during the stop starts unasked |
| Go by the last jump in the bounds | Jumps leave that list, and a relay that never jumped has none to tell it from another |
| A new id of its own | The upgrade would have thrown everything away once more |

**Cost.** One field of the state and of the heartbeat's reply, from version 9 on. The protocol of followers is unchanged, so those of 0.8 gain too. A reboot of a lone node still jumps, and so builds its index again.

**Tests.** `TestTheIndexIsBuiltAgainAfterAJumpAndNotAfterAWarmStart` (regress/backfill) and `TestFollowersKeepTheirConsumersThroughWarmRestartsOfTheWholeOrigin` (regress/followers: ten crashes, with a chain of two). Each has one node and three.

**Cases.** All three hold. With default flags and ten times the records, 800,000, a lone node kept its index, and answered its first lookup.
