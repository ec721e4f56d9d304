# N310: after a restore over a given-up loss, the sound events behind it were called lost

**Found by** a model-run check of the operator's tools.

**How it showed.** After `skip-lost`, a backup, a redaction and a restore, five sound events did not replay, and no later erasure ended.

**Cause.** In the orphan's hole the reader turned to the state's own segment, whose file was gone, and took all the rest of it for lost.

**Fix.** A listed loss needs no file. And the leader ends a segment where an orphan takes over, which also covers a hole that only the lost history knew of.

**Test.** `TestARestoreOverAGivenUpLossKeepsTheEventsBehindIt` fails at afaf386.
