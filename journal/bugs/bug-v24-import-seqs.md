# An import after a restore could use seqs again (V24)

**Found by** an earlier model-run review, and recorded in the journal.

**How it showed.** It was read from the code, and shown on the state machine alone.

**Cause.** An import's first seq rose with the clock by 250,000 a second, and an import can be four times as fast.

**Fix.** It rises by a million a second, and the keeper numbers no more than that.

**Elsewhere.** A jump raises the seq by the same function.

**Test.** `TestAnImportAfterARestoreBeginsAboveTheFastestThatWasUndone` failed on 1879d136.

**Cost.** That bound on an import's speed. The range lasts until 2049.
