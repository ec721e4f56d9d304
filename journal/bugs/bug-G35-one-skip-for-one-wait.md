# G35: `skip-recovery` for a lost voter skipped the bucket too, and the seq fell

**Found by** a model-run check of the fixes for restores.

**How it showed.** A restored node named only a silent voter, while the bucket answered 503. After `cluster skip-recovery` it jumped below a `--first-seq` that only the bucket knew of.

**Cause.** One flag stood for the operator's word on every wait, and the bucket was first tried after it was set.

**Fix.** Each wait is a step of its own, and a skip ends only the one that is shown. A wait that cannot be skipped, such as for a cluster that lives on, withdraws earlier skips.

**Cost.** If a voter and the bucket are both lost, the command is given twice.

**Test.** `TestSkippingALostVoterDoesNotSkipTheBucket` (regress/restore) fails without the fix.
