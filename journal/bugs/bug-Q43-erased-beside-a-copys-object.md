# Q43: an erasure that a copy had held up left the copy's objects, and said "erased"

**Found by** a model-run check of the fixes for [copies](bug-K3-lease.md).

**How it showed.** A copy had run beside the original, so a redaction could not be erased. The original was restarted to end that wait. It then called the record erased, and kept the copy's object with it for a retention.

**Cause.** The jump took the skipped ids for this state's own lost future, which knows every redaction so far. A copy was never given it.

**Fix.** The state notes that it has seen a rival, until the next erasure ends. A jump meanwhile leaves its unknown files to the erasure that is under way. To do so at every jump would have deleted the later events' files after going back to a moment within an erasure ([N86](bug-N86-erasure-in-a-backup.md)).

**Limit.** A copy that was never seen, because it ran only while the original was stopped, is not covered for a redaction from before that stop.

**Cost.** None. **Tests.** `TestAnErasureThatACopyHeldUpReachesItsObjectsAfterARestart` (test/regress/restore) fails without the fix. `TestAnErasureFromBeforeAJumpReachesARivalsFiles` (sequencer/state). The case holds.
