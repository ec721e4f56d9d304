# N18: a deposed leader told its consumers to skip events that were not lost

**Found by** a model-run check of the leads, on afaf386.

**How it showed.** A leader woke from a pause, cut off from the other voters. Its order named extents that had been rewritten and deleted, and a consumer was told that 144 events were lost.

**Cause.** Until its check of the quorum it answered from its old state, also when the edge looked again.

**Fix.** Each look for lost events begins with `FilesKnown`, which now needs a quorum's word that this node still leads. Ordinary reads of the order stay as they were: an old answer there only makes a read fail.

**Cost.** One round of the voters for each look.

**Test.** `TestALeaderWithoutItsVotersVouchesForNoLoss` (test/regress/stores). The case holds.
