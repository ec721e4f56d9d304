# ops/09: a replacement that had once started with an older program replaced nobody

**Found by** a model-run check of the operator's tools.

**How it showed.** The fifth release created the folder, and was refused. With the right program the node joined, but the lost one stayed a member, and erasures waited for it.

**Cause.** A folder was fresh only if this program had made its record.

**Fix.** A record that names no cluster is fresh, whoever wrote it. A node that has already joined this way needs `cluster remove` for the lost one.

**Cost.** None.

**Test.** `TestAFolderThatAnEarlierReleaseOnlyCreatedReplacesALostNode` (regress/leader).
