# G34: a folder that was put back whole lowered the seq, though the bucket named a higher one

**Found by** a model-run check of the fixes for restores.

**How it showed.** A lone node was given a `--first-seq` above the clock, and then an earlier snapshot of its folder. It waited for the later history in the lease, and then jumped below it. Consumers got `FutureCursor`.

**Cause.** Only a restored state took its least seq from the bucket.

**Fix.** A sequencer with `--archive` keeps the later history that it reads as it starts. If it leads on a log that is not vouched for, it jumps above that. The jump keeps the strides, so it also passes the events that followed.

To record it as the folder's first seq, as a restore does, would make a sound cluster jump whenever a member that had missed a jump came to lead.

**What is left.** Such a start looks like any other. If the bucket does not answer in 2 s, or the sequencer has no `--archive`, there is no trace, as in K22. To wait would stop every lone node from restarting while its bucket is down. `restore` on the folder does wait.

**Cost.** A sequencer with `--archive` that is no store now reads the lease as it starts too, for up to 2 s.

**Tests.** `TestASnapshotOfAWholeFolderJumpsAboveTheHistoryInTheBucket` (regress/restore) fails without the fix. `TestASnapshotOfAWholeFolderJumpsAboveTheHistoryInABucketThatIsDown` is expected to fail.
