# N18: a deposed leader had its consumers skip events that were not lost

**Found by** a model-run check of the lead about a deposed leader's answers, at afaf386.

**How it showed.** A leader was paused while the others rewrote recent events into a segment, and woke cut off from the other voters. Its consumers were told that those events were lost from every store.

**Cause.** Until its next check of the quorum it answered from its old state, which named extents that had since been deleted. The edge asked it again before calling them lost, and took that as proof.

**Fix.** `FilesKnown`, which precedes every verdict of a loss, now waits for a quorum to confirm the term. `ReadOrder` does not: an old order is a true part of the present one, and only a missing file makes its age matter.

**Cost.** One round trip among the voters for each look at a suspected loss.

**Test.** `TestALeaderThatHasYetToLearnOfItsEndVouchesForNoLoss` (role/sequencer).
