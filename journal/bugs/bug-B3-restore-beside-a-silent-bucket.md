# B3: a restore lowered the seq while its bucket was down

**Found by** a reading of the fix for [W3](bug-W3-falling-seqs.md).

**How it showed.** Only the bucket had a trace of a `--first-seq` that was given after the backup. It refused the listing, the restore went on, and the seq fell by 10^15.

**Cause.** An error was taken for an empty answer.

**Fix.** The restored node waits for its bucket as for a silent peer, and `cluster skip-recovery` ends that too. Keys that may not list go by the lease.

**Cost.** A restore waits while its bucket is down.

**Test.** `TestARestoreWaitsForABucketThatIsDown` (test/regress/restore) fails without the fix.
