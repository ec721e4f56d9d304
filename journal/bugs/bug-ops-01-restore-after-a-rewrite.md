# A restore dropped the kept records if a file had been written again (ops/01)

**Found by** a model-run check of the operator's tools.

**How it showed.** After a backup, one account was redacted. The restore imported everything again, and lost the 100 records of a host that had gone. The lead that a routine purge does the same is true: staged on 1879d136, it left 3 of 7 records, on a store and in a bucket.

**Cause.** The restored state named files that the lost history had replaced. Newer segments stood in for older ones, but newer kept files did not.

**Fix.** The keeper reads the heads of the unknown files, and writes a lost file again from the newest that has its seqs. Later redactions apply to that as to the file itself. From version 7 a file's head says which purge, epoch and redactions it had been through. If this history knows them all, or no row is missing, that is the end. Otherwise nothing says whose rows are missing, so all is imported again, and the rows serve for the accounts whose hosts fail.

**Elsewhere.** A model-run check found that the wrong backup, restored for 100 s, destroyed the right one's records (t-ops/04). The search of unknown files took a kept file for a corrupt segment, and deleted it. It now takes out only the redacted accounts' rows, and waits while a listed kept file is missing.

**A backup from before a whole new import** found no stand-in, since the rows have other seqs. The last step of an import now also reads the lost history's files, for the accounts whose hosts fail. It takes a row only if that counted at a time from which this history has every death, and applies the deaths of both. Imported files had no label, and a search took it off others; both now keep one. Nothing proves that the lost import had ended, so the missing files still wait for `cluster skip-lost`. `TestARestoreFromBeforeANewImportKeepsWhatHostsNoLongerGive` runs that. With that step, and imported files still unread for lack of a label, it had 9 of 11 records.

**Test.** `TestARestoreKeepsTheRecordsOfFilesThatWereWrittenAgainSinceTheBackup` failed on 1879d136. `TestTheWrongBackupCostsTheRightOneNoKeptRecord` covers the search. The cases of both finds hold.

**Cost.** After a purge, or with files that 1879d136 wrote, a restore still costs an import and old cursors.

**A purge that only looked the same,** which the fix had caused, and a model-run check of the operator's tools found. A stand-in passed for whole if this history planned a purge that went as far. But a restored state that is hours old plans one within the minute for which a missing file waits, and it lacks the deaths of the lost history. An account that had been taken down and restored after the backup had 1 of its 11 records for good, and nothing was owed. `TestARestoreKeepsWhatOnlyTheLostHistoryHadPurged` had 4 of 8 records.

The first fix for that only distrusted purges. The same check then restored an older backup, and after it the right one. The first history had merged a file that spanned the right one's seqs and had none of their rows, with the highest id and a matching label: 0 of 20 records, and nothing owed. `TestTheWrongBackupsMergedFilesStandInForNoneOfTheRightOnes` had 2 of 4. A label cannot say which history a file is of, so **no label vouches for a stand-in any more**. The keeper takes the one that has most of the file's rows, and imports again unless those are all. The cost: a restore from before an erasure needs an import again, as in 1879d136.

**What the check of that found.** Two more, both with a host that fails.

- The restored state's own planned purge also kept the import from taking the lost history's rows, since those were older: 1 of 11 records. After a restore, no routine purge is now planned while a file is missing or a store has yet to report. The second form of `TestARestoreKeepsWhatOnlyTheLostHistoryHadPurged` had 3 of 7.
- A node that had been down through a purge still had the file with the creates, and the stand-in for the file with their deaths had lost those. So 5 deleted records came back. A stand-in that is not whole now gets a death for each of its deletes, updates and syncs. `TestAStandInThatLacksItsDeathsBringsBackNoDeletedRecord` failed before. To call the file a gap was not chosen: after any such restore, an account that has written would lose its records in backfills, unless all are kept.

With traffic after the restore, the first still showed. Files were merged across the jump, and the import took every seq that such a file spans for one of its own. It no longer does so for an undone seq. `TestFilesThatMergeAcrossARestoreHideNoRowOfTheLostHistory` had 3 of 7 records before.

**Still open: a purged gap.** The death that stands for a gap has no row to be made from. `TestAStandInThatLacksItsDeathsBringsBackNoRecordThatAGapMayHaveDeleted` shows it. By reading, the same holds for a deletion after which the account came back.

**What the second fix's check found.** Rows of the lost history were taken with no regard to redactions. Those of any account that was ever redacted are now left out. It showed on real processes: back up, widen, restore, redact an account while the missing files wait, and run `skip-lost`. The relay said "erased", and the records lay in a new file. That case holds now. `TestNoRedactedRecordIsTakenFromALostHistory` at first took those steps, and passed without the fix too: the search of unknown files took the account's rows out seconds before the import read them. It now has a bucket refuse that search's writes and deletions, and fails without the fix in 8 seeds of 8.
