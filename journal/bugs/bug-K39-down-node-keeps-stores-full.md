# K39: a node that was down kept the first segment from the bucket, until the stores were full

**Found by** a model-compiled list of the known bugs.

**Cause.** The first upload waits until every store and edge has read the bucket, since segments never move back. That had no end for one that was down.

**Fix.** A node that is down is awaited only until it is written off, or under a fifth of the stores' room is left. If it returns without the setting it is unhealthy, as it would be at any later time.

The rest of K39 cannot be mended. While the bucket fails, segments have nowhere else to go, and archived events have no other copy.

**Cost.** None.

**Test.** `TestAnEdgeThatIsDownDoesNotKeepTheStoresFull` (test/regress/stores).
