# Q42: a restored sequencer with no `--archive` ignored the bucket, and the seq fell

**Found by** a model-run check of the fix for [B3](bug-B3-restore-beside-a-silent-bucket.md).

**How it showed.** Only the stores and edges had `--archive`, as the manual says. After a restore into new folders the seq fell by 10^15, though the bucket had the higher one.

**Cause.** The restored node looked only in its own archive, and its peers spoke only of their folders.

**Fix.** Nodes say in their greetings that they have an archive, and a restored node without one has such a node look (`node/archived.go`). If its state names an archive, a node that is neither store nor edge waits until one has.

**Cost.** That wait, which `cluster skip-recovery` ends.

**Test.** `TestASequencerWithNoArchiveJumpsAboveEverySeqInTheBucket` (test/regress/restore) fails without the fix. The case holds.
