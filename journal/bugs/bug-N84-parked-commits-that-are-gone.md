# N84: an erasure waited an hour for parked commits whose bytes were gone

**Found by** a model-run check of the fix for [N111](bug-N111-redaction-drops-parked-commits.md), which caused it.

**How it showed.** After a restore, a redaction did not end, and no command helped.

**Cause.** The leader tried for ever to read an extent that a later history had deleted.

**Fix.** Once all that can be read has been moved, and every store has denied the rest for 10 s, the extent is let go. The stores must first have said what they hold.

**Cost.** None.

**Test.** `TestAnErasureDoesNotWaitForParkedCommitsThatAreGone` (test/regress/stores).
