# V29: a sequencer that waited for a write-back did not stop at SIGTERM

**Found by** a model-compiled list of known bugs. It has been shown only on the table, and not on a whole node.

**Cause.** An Apply waits while the journal of accounts fills its memory. On a full disk no write-back frees any, and the stop waited for that Apply.

**Fix.** The stop interrupts it, before it has changed anything. The next start applies those entries again.

**What is left.** By reading, closing the store still waits if the disk has no room even for its last write.

**Cost.** None.

**Test.** `TestAnApplyThatWaitsForAWriteBackCanBeInterrupted` (accounts/table).
