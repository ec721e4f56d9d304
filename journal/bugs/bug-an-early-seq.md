# A backfill of collections that were added in turn refuses its own early seqs

**Found by** a model-run check of the clients. 1879d136 has it too. It is open.

**How it showed.** Collection A is kept, and B is added later. A backfill of both, resumed at once at each of its rows' seqs, got `CursorTooOld` for 5 of 8. Nothing is lost: the client begins again.

**Cause.** A seq from before B's import is also what a client holds that read B while it was kept earlier, and has missed its deletions since (`Scope.Resumes`). A seq alone cannot tell the two apart.

**Not fixed.** To accept it would leave that other client with deleted records. A fix needs more in the cursor than Jetstream's format has, or a record that B was never kept before. None was tried.

**Test.** `TestABackfillOfCollectionsThatWereAddedInTurnResumesAtItsOwnSeqs` is expected to fail.
