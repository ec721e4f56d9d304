# Kept files that were put back after a minute were ignored (kept/03)

**Found by** a model-run check of kept records.

**How it showed.** A node started without its `extents/`. Health said to put the files back. After 85 s that was too late: a backfill had 0 of 50 records.

**Cause.** A minute of absence counted as a loss. If nothing said whose rows the file had, every other file was dropped too.

**Fix.** A file that no store has is now given up only once nothing is lost with it, or by `cluster skip-lost`. If its accounts are known, they are fetched again first, and the file goes when no debt of theirs is left. Otherwise all is imported again, while the old rows stay as *former* scopes. That import's last step carries over the rows of the accounts whose hosts failed, and so waits for the missing file only if there are any. `cluster status` shows the wait.

Where a part of the log is gone for good, an account is carried only if it has no commit in the feed, or a row from before the gap has its present rev. The first version of that had a race, which its test found: a carry that had begun before the file was given up went on without that condition. Noting a gap now begins an epoch.

Always waiting for the operator would have been simpler, but would have ended the unattended mending that works with sound hosts.

**Elsewhere.** Widening a collection to a prefix dropped its rows in the same way, and so did giving up events whose records were not yet kept. Both now carry. A damaged file, and an object that vanishes from the bucket, still cost their own accounts with no order. For events that *expire* before their records are kept, see [V31](bug-V31-records-dropped-for-room.md).

**Test.** `TestMissingFilesWaitForAsLongAsTheyHaveWhatNoHostGives` and `TestWideningACollectionKeepsWhatHostsNoLongerGive` and `TestAnUntracedFileOfTheLogCostsOnlyTheAccountsThatMayHaveWrittenInIt` failed on 1879d136. The find's case holds. `TestALostFileFromBeforeTheWindowBringsBackNothingThatWasDeleted` demanded that a file be given up while its account's host failed, and now runs `skip-lost` first.

**Cost.** With a missing file and a failing host, backfills get 503, and erasures wait (f-records/09), until an operator acts. An import of what was kept needs room for both generations.
