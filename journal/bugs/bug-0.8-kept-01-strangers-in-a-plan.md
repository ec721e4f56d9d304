# kept/01: a plan by account has strangers' records

**Found by** a model-run check, in `finds-0.8/kept`.

**How it showed.** After `--keep-records` was narrowed, a plan for one account had the posts of up to three others, and a plan for 16 named a block that no node served.

**Cause.** The index joined an account's imported rows into one stretch whenever they lay side by side in a page. A merge puts one collection's rows of several files together, so a stretch came to span the other collections' seqs. Blocks choose rows by seq alone.

**Fix.** A stretch spans a gap only if no other row of the file has a seq there (`index/stretch.go`). Ending it at every gap was weighed and not built: after a purge, an account that had deleted every other record would have an entry for each row, and a list goes through all of a collection's stretches. The index's folder now has its format in its name, so an old one is built again.

**Test.** `TestAStretchSpansAGapOnlyIfNoOtherRowLiesThere` and `TestAPlanByAccountHasOnlyItsRowsOnceImportedFilesAreMerged`. The case holds. The second test also passed with 160 accounts.

**Cost.** Each node builds its index once more after the upgrade.
