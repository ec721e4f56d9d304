# kept/03: a cut backfill cannot resume between two imports

**Found by** a model-run check, `kept`. It is open, as **cursor between imports**, and its case still shows.

**How it showed.** A relay kept posts, and later added likes. Of the 14 seqs that a backfill of both printed, the 10 from between the imports were refused as a cursor.

**Cause.** [The earlier fix](bug-an-early-seq.md) takes only cursors among imported rows.

**Why the seq alone cannot be taken.** An app that followed both collections live, and last saw that very post, has the same cursor. The likes that it has missed since are in the import, below the cursor, and their deletes are in no file. It would be wrong in silence.

| Weighed, and not built | Why not |
|---|---|
| Send the later import's rows again, above the cursor | The live app would still keep deleted likes |
| Take the cursor with a `beforeSeq` from after the import, and have the command send its tip | It needs a new flag. And any app may choose such an end, so it trades an error for a silent gap |

That last trade was made once, for later pages after a restore. It is open as **own end after a restore**, and [its note](bug-a-resumed-backfill-after-a-restore.md) has the options. To mark tips by a hash would not close it: the staged app takes its end from a real plan.

**Tests.** `TestABackfillOfCollectionsThatWereAddedInTurnResumesAtARowOfTheLog` and `TestAnAppThatResumesAcrossARestoreWithItsOwnEndIsRefusedOrWhole` are expected to fail.
