# The search for a record that a host had lost held back the others, or came too early

**Found by** a model-run reading of the fix for [user/03](bug-user-03-one-lost-block.md), which caused both. Both showed when staged.

**How it showed.**

- A kept file was missing, and an export lacked two blocks. A live app had none of its 3 other records after three and a half minutes.
- The kept files lagged behind the feed for lack of room. An export lacked one record that they were yet to get, and one that the relay had never seen. The first never came back: a backfill had 2 of 3.

**Cause.** A failed search failed the fetch. And the search took the files as they were, while a partial export is sent only once for each cause.

**Fix.** The search waits for the files to reach the feed's head. If it fails, the export goes out as the lowest grade of patch. That opens with no `sync`, so it ends no kept row, and a higher grade follows once the search works.

Sending the usual patch at once was not chosen: it would have been the only one, so a passing error would have cost the record for good.

**Test.** `TestAMissingFileHoldsBackNothingThatAnExportHas` and `TestAnExportIsCompletedFromFilesThatLagBehindTheFeed` (regress/backfill) failed before.

**Cost.** Such an export is sent twice. The first time comes after three searches of up to 20 s each.

## Suspicions that did not show

| Suspicion | What was seen |
|---|---|
| A new import drops the records of an account whose pardon a restore has yet to tell | That account is `desynchronized`, which is active, so it owes its records and keeps them: `TestANewImportKeepsTheRecordsOfAnAccountWhosePardonIsNotYetTold` |
| Widening serves the rows that a doubt had hidden | They were carried hidden: `TestWhatASyncHasHiddenStaysSoThroughANewImport` (upgrade) |
| Searches delay recalls, with which they share one turn | Not shown apart. A missing file was the only way found to slow a search, and it fails every recall too. The turn goes in order of arrival, and a host has at most 8 jobs |
