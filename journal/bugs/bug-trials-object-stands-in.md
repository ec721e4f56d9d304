# A redaction on a trial reached the original through the bucket's objects

**Found by** a model-run check of the core. The original later erased another account, and went back to a backup. The account that only the trial had redacted then had none of its 20 commits.

**Cause.** The trial uploaded its redacted segment. Once the object that the backup named was gone, the [oldest orphan](bug-Q31-a-copys-redaction.md) stood in, and that was the trial's.

**Fix.** While the archive is contested, no archived segment is written again. That gained nothing, since the old object had to stay. To choose orphans by history was rejected: a backup knows none of those that came after it.

**Events in extents.** A copy of a folder still uploaded those, redacted. Now a contested relay uploads no segment that has seqs from before its last jump and was written for an erasure that has not ended. A relay that was only moved keeps these on its stores until `adopt-archive`, which its erasure awaits anyway. `TestACopysRedactionOfEventsInExtentsStandsInForNoneOfTheOriginals` waited for that upload, and now waits for the next segment's.

**Kept records.** A model-run check of the operator's tools found the same for those. The trial's redacted file had the highest id, so it stood in, and an account that the original never redacted had 0 of its 10 records. A merge or a new import gives old records to files with any seqs, so a contested relay uploads no kept file while an erasure is unfinished. `TestATrialsRedactionCostsTheOriginalNoKeptRecord` (regress/backfill) had 3 of 7 records without that.

**Too much was held back.** The same check ran a second trial, and a redaction then stopped all uploads. The rule took the start of the history for the last jump, but an adoption begins one far above the head. It now reads the jump (`TestARedactionAfterASecondTrialStopsNoUploadOfNewEvents`, regress/restore).

**Cost.** Such an erasure also searches the stores' unknown files only after `adopt-archive`. The command fails as before.

**Test.** `TestATrialsRedactionStandsInForNoObjectOfTheOriginals` (regress/restore). In `TestACopysRedactionChangesNoEventOfTheOriginals` the copy now adopts a bucket that refuses its deletions, so that it still uploads.
