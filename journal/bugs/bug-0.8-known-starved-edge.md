# Starved edge (V44)

**Found by** runs on starved machines, and [listed](bug-V40-work-moves-where-there-is-no-room.md) by a model-run check of the journal.

**How it showed.** An edge lacked the cores for its consumers, but kept up with the feed. It had no more than its share of them, so it kept them, and they were late.

**Cause.** The only answer was a demotion, and a stranger can make an edge's consumers late. So their delay was no evidence at all.

**Fix.** The delay that the edge owes its typical consumer is now a strain, if it is 190 ms over three times what its peers owe theirs. That lowers the node's [share](../shares.md), so it gives up hosts and consumers by steps. Only if the least share does not help is it demoted, and then only as an edge, within the budget of trials.

**Cost.** A stranger who has most of an edge's consumers, and can make the edge late for them, moves a part of its hosts and consumers. The steps and their doubling waits bound that.

**Tests.** `TestAnEdgeThatIsLateOnlyForItsConsumersGivesThemUp`, which was expected to fail, and `TestConsumersThatAreLateOnlyCostAnEdgeItsShareAtFirst` (liveness). In the judge's model, with 9 nodes and with 90, an edge that is 20 s late is relieved after 2.8 s. It was not staged on real processes by itself.
