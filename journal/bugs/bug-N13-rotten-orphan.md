# N13: one rotten bit deleted a whole orphan

**Found by** a model-run check of leads from the code.

**How it showed.** After a restore, one flipped bit in a segment lost 102 of its 103 events.

**Cause.** The store deleted any orphan that a read had marked as damaged. And one bad block kept a file from being described at all.

**Fix.** The leader alone decides, as in [L4](bug-L4-unreadable-orphan.md), and `segment.Runs` gives the runs of the sound blocks.

**Test.** `TestAFileDescribesItselfAsRunsOfSeqs` fails without the second part, and the test of L4 without the first.
