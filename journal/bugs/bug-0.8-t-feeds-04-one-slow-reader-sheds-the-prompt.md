# t-feeds/04: one slow reader has an idle edge close its prompt consumers

**Found by** a model-run check of the feeds (`t-feeds`).

**How it showed.** Five narrow consumers were closed 28 times in 30 s, and the slow one stayed.

**Cause.** An edge counts as late if all its busy consumers are, since behind a proxy a full link looks like that. The slow one weighed more than the surplus, so the others went.

**Fix.** On that evidence alone, the others go only if the busy are several, and the others outweigh them (`Census.Movable`).

**What failed.** Moving only the busy fails `TestACrowdOfNarrowConsumersIsThinnedWhenTheLargeOnesAreLate`, where a crowd is meant to be what fills the link.

**Left.** Two slow readers, with no prompt busy one and over 36 narrow ones, still move the edge's surplus. That is the very picture of that test.
Since those that lag go first, that needs the slow readers to return to the same edge. The first test then passed 20 runs of 20, and is a plain one. With readers that return, narrow consumers were closed 100 to 150 times in each of 10 runs.

**Tests.** `TestOneSlowReaderCostsNoPromptConsumerItsConnection` is the check's case. `TestPromptConsumersMoveForSlowOnesOnlyAsACrowd`.

The first also ran with 50 narrow consumers.
