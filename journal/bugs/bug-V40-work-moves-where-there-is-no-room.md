# V39 to V44: work moved to nodes that had no room for it

**Found by** runs on starved machines, and listed by a model-run check of the journal.

## V40

**How it showed.** With too few cores everywhere, edges were demoted in turn, and consumers fell minutes behind.

**Cause,** inferred, since those logs are gone. Six evenly starved processes on four cores fell 8 s behind, and none was demoted. But an edge counted as able to take a crowd if its own feed kept up, however late its consumers were. So whichever edge was worst off was demoted, recovered at once, and left its place to the next.

**Fix.** An edge whose typical consumer is over 2.5 s late has no room, and does not count.

**Cost.** Strangers who make up most of the consumers of most edges, and read slowly, can keep a late edge from being demoted for its feed.

**Test.** `TestNoEdgeIsDemotedWhileTheOthersHaveNoTimeForTheirOwnConsumers` (liveness). The bad day was not repeated on a starved machine.

## V41: an attempt that was not kept

Two readers have links that carry the load together, and neither does alone. One fault of 3 s then costs five or six demotions in 45 s, each of which puts all hosts on one link.

| A demoted reader loses its hosts | Demotions | Worst-10-s p99 |
|---|---|---|
| If any other reads | 5 to 6 | 14 to 20 s, in ten runs |
| Only if another has not been demoted for a minute | 4 | 3.7 to 5.6 s, in six |

The second still misses 2 s. And it cannot tell a full link from a second fault: a cluster that has a reader to spare, as P4 asks, would leave hosts on a bad link for up to a minute. So it was undone. Telling them apart takes a measure of what each link has carried.

## Still open

| Id | What stands in the way | Test that is expected to fail |
|---|---|---|
| V39 | A crowd excuses 1.3 s of a feed's lag. With less, [demotions cascaded](../after-a-loss.md). The rest is the cost of 20,000 commits/s | `TestACrowdLeavesAStarvedEdgeInTime` (liveness) |
| V41 | See above | `TestHostsDoNotGoBackAndForthBetweenReadersWithNoRoom` (regress/zones) |
| V42 | An edge that is unready until it is warm leaves none ready after a power cut | `TestAnEdgeThatHasJustStartedServesAConsumerThatMovesAsAWarmOneDoes` (regress/zones) |
| V43 | A spare that takes less is [cold](../spare-edges.md) | `TestAnUnusedEdgeOnNarrowLinksIsNotDemoted` (regress/zones) |
| V44 | A stranger can make an edge's consumers late, and could then demote it | `TestAnEdgeThatIsLateOnlyForItsConsumersGivesThemUp` (liveness) |
