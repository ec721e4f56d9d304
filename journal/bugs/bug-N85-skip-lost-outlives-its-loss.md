# N85: a `skip-lost` of a segment stayed in force, and gave up a later loss unasked

**Found by** a model-run check of the fix for [N36](bug-N36-skip-lost-forgotten.md), which caused it.

**How it showed.** When the file of those seqs was away a second time, the segment was written again without them, and nobody was asked.

**Cause.** The range was cleared only by a new segment that passed its end, and never by one that replaced another.

**Fix.** The command marks the segments that the loss is in, and the range applies only to those and to events still in extents. A marked segment is written again at once, whole if its file is back, and its replacement has no mark. The mark alone was not enough: it stayed on a file that returned before the next try.

**Cost.** None.

**Tests.** `TestWhatWasGivenUpOnceDoesNotCoverTheNextLoss` and `TestAFileThatReturnsAsItIsGivenUpIsNotGivenUpLater` (test/regress/stores).
