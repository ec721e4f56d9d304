# A commit stayed recorded as set aside, though no reader knew of it

**Found by** a model's reading of the code. It was not shown on real processes.

**Cause.** The sequencer records each commit that a change in the directory has overtaken. Ingest ignored that refusal if it had no room, if the reader had begun again, or if the seq was a repeated one. Nothing then ended the row, and after a return the leader refused each of the account's resyncs until the host had another reader.

**Fix.** Ingest answers such a refusal with what it does have for the account, which replaces or removes the row.

**Cost.** The commit becomes a `#sync`, as it did before version 7.

**Test.** Both rows of `TestAnOvertakenCommitThatNobodyIsToReadAgainLeavesNoRecord` fail without the fix.
