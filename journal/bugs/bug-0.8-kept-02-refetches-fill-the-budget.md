# kept/02: fetching the left-out accounts filled the budget again

**Found by** a model-run check, `kept`.

**How it showed.** The records needed 66% of a raised budget. Twenty busy accounts were each fetched five to seven times, and most of their lookups got 503 for minutes.

**Cause.** A fetched account is there twice until a purge. Both copies counted, so its next commit was left out. A purge during which the files grew also counted as unpaid, and the next waited a minute.

**Fix.** Commits are kept while the files exceed the budget only by the rows that entries have brought since the last purge, and never beyond the entries' own limit. Growth since a purge began ends the rest after it.

To keep all commits for as long as accounts are fetched was weighed. It would let live records reach twice the budget.

**Cost.** Only the keeper's memory has those sizes, so after a change of keeper accounts can be left out once more. Health says that new records are left out while the files are above the budget, even if they are not.

**Test.** `TestAccountsThatWereLeftOutAreFetchedOnce` had a second fetch of each without the fix. The case holds.
