# t-core/04: one disk from before a restore kept every sound voter from restarting

**Found by** a model-run check of the core.

**How it showed.** One of five voters returned with a disk from before a restore. Any other that then restarted waited for an operator.

**Cause.** A voter that answered with another group stopped recovery, and nothing said which group was the later.

**Fix.** A folder records the groups that it has left, and answers pass them on. A voter in such a group counts as silent. Seqs and dates were not used, since the stale group can jump too, and clocks can be wrong.

**What is left.** A restore by the sixth release, or into new folders only, leaves no such record.

**Cost.** None.

**Test.** `TestADiskFromBeforeARestoreKeepsNoOtherVoterFromStarting` (regress/restore).
