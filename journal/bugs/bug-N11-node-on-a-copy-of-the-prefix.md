# N11: a node that still had the old `--archive` uploaded the only copy of new segments there

**Found by** a model-run check of the stores, on afaf386.

**How it showed.** After a change of buckets by the manual, one node's setting was missed. All were healthy, and 113 of 321 events were lost to the others.

**Cause.** A prefix was known by its marker, which a copy has too.

**Fix.** Each store writes a random `driftwood.stamp` when it starts, and every store and edge reports the stamp that it reads. While two nodes that are up differ, or one has yet to look, nothing in the bucket is written, deleted or called lost. After 15 s health and the status name both nodes.

Comparing the addresses would have missed a change of endpoint, and refused a cluster with one gateway for each node. The relay cannot tell which copy is meant, so neither node is made unhealthy.

**Cost.** One more GET for each node every 5 s. Uploads pause for a moment when a store or edge starts, and for as long as one is on the wrong copy, or fewer stores are up than must sync. Nodes that run afaf386 are not compared.

**Test.** `TestNothingIsUploadedWhileANodeHasACopyOfThePrefix` (test/regress/stores).
