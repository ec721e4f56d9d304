# A queue on a node's way out stops its history (t-speed/01, part 1)

**Found by** a model-run check of this round's changes (t-speed). Release 0.8 does not have it.

**How it showed.** Sixteen uploads kept a queue on a node's outgoing side. History then came in at 4 MB/s of 25, and 27 of 40 replays were closed. Copies came at 0.6 MB/s of 50.

**Cause.** [The budget](../what-the-feed-leaves.md) goes by the round trip, which has the queue that holds only the acknowledgements. To yield shortened it by nothing. A queue of downloads on the sender's own side is the same kind, and the least rate was a part of the feed, which was small.

**Fix.** A queue that outlasts the yielding is tested (`rpc/spare/contest.go`): the sender has no limit for 0.6 s. If it then gets more through than the node's whole feed, the feed is not what fills the link, and it goes on so. Every 30 s by the wall clock all senders yield again together, or they would keep each other's queue for good. A test waits a second for each MB/s of the feed, up to 15, and twice as long after each failure.

One-way delays were weighed. They need a time without a queue, and clocks that do not drift, and would not help against downloads. So was a rise for as long as no packet is lost, which cannot tell downloads from the feed either.

**Cost.** While a test is won, the feed waits in the queue as it did in 0.8. A feed that is larger than what TCP gives one peer wins every test. Then only the least rate is left, which takes five minutes to grow.

**Tests.** `TestAQueueThatHoldsOnlyTheAcknowledgementsStopsNothing` and `TestAQueueThatTheFeedMakesIsSeldomTested` (spare). The check's own script, once each: history at about 20 MB/s, no close, and 112,500 events in 43 s, where 0.8 had 112,000 in 46. The lost disk was whole within 10 s, and in 0.8 within 11.
