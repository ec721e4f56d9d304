# W1: deflate consumers got garbage in place of events

**Found by** a model-run check of the feeds, at afaf386.

**How it showed.** 24 consumers replayed with `compress=deflate` and paused, while another joined from an earlier cursor. Up to 23 of them got 18 messages that inflated, with no error, to bytes mixed from other events.

**Cause.** A deflated message refers to earlier ones of its block. The stream listed every block that it had *put into* the last write, and took that to mean that the consumer had their messages. A socket may take only the start of a write. If the next write then came from an overlapping block, the consumer arrived in the middle of a listed block of which it had nothing.

**Fix.** The list is gone. A consumer's `block.Place` names the block and the offset at which its last message ended, and it comes out of `Batch.Cut`, which is given the number of bytes written. A deflated message is sent only if it is the first of its block, or begins at exactly that offset of that block. So it no longer matters why a consumer is in the middle of a block: a cut, a new filter, a redaction or a passed loss.

**What failed on the way.** The report proposed trimming the list after a cut. That keeps a second record of what was sent, so it was not used. A random crowd over real sockets did not reach the bug in three shapes, of 3, 12 and 8 seeds: it needs a page that survives a pause, and a newcomer's block that ends inside it. The test that does reach it lets the cache answer with any block that has the next event.

**Cost.** None.

**Tests.** `TestDeflatedMessagesInflateRightWhicheverBlocksAreAtHand` (role/edge/render) fails without the fix, at its first seed. `TestARandomCrowdThatPausesJoinsAndResumesGetsTheLog` (role/edge) compares every inflated message of a seeded crowd with the log; it passes without the fix too. `TestACrowdThatPausesInflatesTheLogBesideANewcomer` (regress/edge) stages the crowd on the program, and failed 3 runs of 3 at afaf386. It took three things that a random crowd seldom has together: the frames have left memory while their deflated block is in a page, no collection takes that page during the pause, and the batches are small enough for two blocks to end at different seqs.
