# S7: drains, removals, replacements and erasures that never ended; two clusters from `init`

**Found by** model-run checks of the stores and of the operator's tools, at afaf386.

| It showed as | Cause | Fix | Test |
|---|---|---|---|
| Replacing the only store stopped the feed | It and its successor counted as two, so two had to sync | A replaced store is not counted (version 5), and may be drained | `TestTheOnlyStoreIsReplacedAndWhatItHadIsGivenUp` |
| After a quick restart without `ingest`, erasures and drains waited | Its session, and so its extents, stayed open | Each tick ends such a session (version 5), also one from before the upgrade | `TestASessionEndsWithItsRole` |
| Copies waited on a nearly full store | It refuses copies before it is full, and told nobody | It reports that until it has room for the copy, and copies go elsewhere | `TestCopiesAvoidAStoreThatHasNoRoomForThem` |
| Removing a dead node waited for a second one | The second stayed in the placement, and a copy goes only when all that stay can serve | Lost stores are left out of such a placement. The command names the stores that are down | `TestADeadStoreIsRemovedWhileAnotherIsDead` |
| An erasure or a removal waited for a segment with no copy (K38) | Only a loss in extents could be given up | The segment is written again, which shows the row `Lost`, and `skip-lost` applies | the first test |
| A missing segment kept its store's health at 503 until it expired (a lead) | The same | The same, for any segment that is damaged or missing on every store | `TestAStoreIsHealthyAgainOnceItsMissingSegmentIsGivenUp` |
| `init` on three nodes made three clusters | Each looked, and then created | Each reserves all founders, in the order of their ids | `TestInitOnEveryNodeAtOnceCreatesOneCluster` |

The leader could have compared a store's room with an extent's length. But a copy under way lowers that room, so it would have moved copies that were about to finish.

A replaced store also kept its place on new segments, as a lost one does while there is no third. That held up every erasure, and showed only in some runs of the first test. A store that is written off now keeps no place.

At first a tight store was given no copy at all. Two seeds in 96 of `TestRoomAlwaysComesBack` then stalled, with an urgent draft whose only other store could not write. An extent that is short of its synced copies may now go to a tight store too.

**Cost.** An `init` that fails halfway keeps another node's from working for 15 s. A cluster that the first bug has struck still needs a second store.
