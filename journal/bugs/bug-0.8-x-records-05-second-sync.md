# x-records/05: a second sync brings a deleted record back

**Found by** a model-run check of the fixes of kept records (`x-records`).

**How it showed.** A plan that ended before two `sync`s had a record that the first one's entry had shown to be gone, while the second had no export.

**Cause.** The fix of user/04 asked only the account's newest entry, and that had not ended.

**Fix.** It asks the last entry after the plan's end that has ended.

**Test.** `TestABackfillWithAnEarlierEndHasNoRecordThatAnEntryHasShownGone`.
