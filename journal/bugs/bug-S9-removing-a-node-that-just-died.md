# S9, again: the removal of a node that had just died never ended

**Found by** a model-run check of changes of membership, as one removal that took 62 s. That was the check's own timeout, after which it ran the command again.

**How it showed.** After a jump, `cluster remove` of a node that had been killed a moment ago stayed at "1 extents left". It took the leader's death, or a pause of the leader, to make the moment long enough.

**Cause.** After a jump a store may have files that the catalog lacks, so its drain waits for its report, unless it is written off. A drain writes a node off only if it is down, and the view still had it up.
The first guesses, an open extent or a draft that named the dead store, were wrong: a log line showed that the "extent" was the missing report.

**Fix.** A drain first waits until the node is heard again, or declared down. For one that dies later, the command's progress says to run it again: silence alone must not write a store off.

**Cost.** A drain begins up to 0.1 s later, or 2.6 s if the node has just died.

**Test.** `TestANodeThatHasOnlyJustDiedIsWrittenOffByItsDrain` (role/sequencer).
