# store/05: a loss that was given up held up the next erasure

**Found by** a model-run check of the stores. Three missing objects took five runs of `skip-lost`.

**Cause.** There were two records of what was given up. A draft read only one, `GivenUp`, and each run overwrote that.

**Fix.** A draft may skip the seqs of a segment that is `Forgone`. From version 7 a segment also keeps its own given-up range. If the loss that an erasure has met is a missing object, `skip-lost` gives up all the missing objects, as it does without an erasure. A store still skips only what it fails to read once more.

**Test.** `TestWhatWasGivenUpInTheBucketHoldsUpNoErasure` (regress/stores).
