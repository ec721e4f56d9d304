# O1: a healthy host was 12 s late under a crowd that wanted little of it

**Found by** a run of `records-crowd`, and traced by a model-run check of the whole system at afaf386.

**How it showed.** A host wrote 5 MB/s on an idle relay, with 300 consumers of a collection that it did not write. Its p99 was 12 s, against 45 ms with three consumers.

**Cause.** A host may send 750 MB/s beyond its own pace, divided by the number of consumers. That took each for a consumer of the whole feed.

**Fix.** Each consumer's *appetite* is measured: the bytes that it is given for each byte of frames, before compression, over the last few megabytes. Their sum divides the limit. It starts at 1, and is at least 0.02.

**What failed on the way.** The consumers' fixed weights, 1 for records and 18 for frames, would have let a flood of large records through at 18 times the rate. The edges' output over their input falls when links are full, and would loosen the limit just then.

**Cost.** A flood that only some of a crowd want may go faster than before, so that those few get more. The budget that follows the consumers' delay still binds. Until an edge and the leader are upgraded, consumers count whole.

**Tests.** `TestACrowdThatWantsLittleDoesNotHoldBackAHost` (ingest/flow) and `TestFanOutCountsWhatConsumersTake` (role/edge). The first, copied into the tree of afaf386 without the figure that it lacks, fails there with a p99 of 5.6 s against 250 ms. The second reads that figure, so it does not compile there.
