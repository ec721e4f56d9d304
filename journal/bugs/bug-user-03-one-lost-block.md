# One block that a host had lost emptied the account (user/03)

**Found by** a model-run check that used the relay as an app would, on reference PDSes.

**How it showed.** The reference PDS dropped two blocks. After the next reactivation an app lacked 48 of 49 posts, and `explain` said that the account was in step.

**Cause.** An export that lacked any record gave nothing.

**Fix.** After two tries, an export with a whole signed tree is sent without the records that it lacks, once for each cause. The debt stays, so a cut export never passes for whole: `lacking` counts the account, and the export is fetched again, at last hourly. `explain` names a debt.

**Elsewhere.** An import leaves such an account to the log, which then does the same.

**Test.** `TestAnExportThatLacksOneRecordGivesTheRest` failed on 1879d136. The find's case holds.

**Cost.** An export each hour for such an account.

**What its check found.** The `sync` that opened such an entry wiped verified records which the host had lost and the tree still named (f-records/04). It now opens with one only if a change of the tree was missed. `TestAnExportThatLacksRecordsTakesNoneAway` failed before.

**After a real gap** such a record was still lost. An export now takes what it lacks from the kept files, dead rows included, by the hash that its signed tree gives. A new import does so too. Redacted rows are not offered. `TestAGapCostsNoKeptRecordThatTheTreeStillNames` was the expected failure. The cost: each such export reads every file that has the account, and waits while one of those is missing.

## Spare rows

If the host gave no export until a purge had come, an hour or more after the gap, the rows were gone. So they were after a new import.

**Fix.** The death that stands for a gap now *spares* the rows. A purge and an import keep them with a mark, and no backfill has them. They come back only where a signed tree names them: by hash in an export, or by making up the head's root. They leave at a death of their path, a deletion, a redaction, and the `sync` of an export that needed none of them. One that did need some spares them until its entry has ended.

| Way | Why not |
|---|---|
| Hide them as paused rows | A recall could serve deleted records, and `listReposByCollection` would lose the account at the purge |
| A paused row beside the stub that keeps the account listed | Two rows for one seq can take a file past what a block holds. A spare row is its own stub |
| Drop them at any entry's `sync` | An entry that broke off then lost the record |
| Keep them through any `sync`, until an entry ends | Each entry that breaks off would leave another copy, without bound |

Only the third was run, as a check of its test.

**Test.** `TestAPurgeBeforeTheExportCostsNoRecordThatTheTreeStillNames` was the expected failure. It now also takes the rows through an import and a pause, and demands that they leave in the end. `TestAnEntryThatBreaksOffCostsNoRecordThatTheHostHasLost`, `TestAnAccountWithSpareRowsStaysInItsCollection` and `TestSpareRowsLeaveWithTheirAccount` each failed with their part of the fix taken out.

**Cost.** An account whose host gives no export after a gap keeps its room, also for records that it deleted in the gap. Backfills read those rows and pass over them. An account whose host has lost blocks, and whose entries all break off, gains a partial copy with each.
