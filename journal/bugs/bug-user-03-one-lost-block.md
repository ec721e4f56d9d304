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

**Still open.** If the host gives no export until a purge has come, an hour or more after the gap, the rows are gone: `TestAPurgeBeforeTheExportCostsNoRecordThatTheTreeStillNames`. Keeping them as paused rows would let a recall serve deleted records. A third kind of row was not tried.
