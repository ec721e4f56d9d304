# Four leads of the keeper and its plans

**Found by** reading, in the model-run checks `kept` and `user`, and in [fresh-plans](../fresh-plans.md). Each was then staged on virtual time, with default flags, and showed.

## A plan by account ended inside an entry, and lacked nothing

A plan reads its accounts' debts before and after it waits for the files. A debt that began and ended in between left the tip behind its `sync` and before its records. On a node 200 ms from the leader, such a plan had 0 of 300 records, with nothing lacking.

**Fix.** The plan also counts each account that has a recent sync in the files, and no end of its entry within the tip. That costs one search of the deaths for each account. `TestAPlanByAccountThatEndsInsideAnEntryCountsIt`.

## One host held every backfill

An export that trickled at 20 kB/s kept the import open, by the code for 15 minutes.

**Fix.** Once every account has been begun, and every host that is left is over a minute behind, their accounts are left to the log and counted in `lacking`. To bound each try to a minute was weighed: it would fetch every large account twice, in the middle of an import that has hours to go. `TestAnExportThatTricklesHoldsUpNoBackfill`.

**Cost.** An honest export that is the last, and takes over a minute, is fetched again. A host that keeps the pace of one account in 2 s holds the import for as long as it has accounts.

## A widening dropped the rows of an entry that was cut during it

The import failed for an account, and its entry was then cut at the budget. It was unkept and no longer owed, so its former rows were not carried over. With its host failing, a backfill lacked all its 51 records.

**Fix.** The spare rows of unkept accounts are always carried. `TestAWideningKeepsTheRowsOfAnEntryThatWasCutDuringIt`.

## A recall stopped at its memory

It held each path in memory, and stopped in silence at about 84,000 with `--memory 512MiB`. A larger account had no proof, and one of 200,000 records had none back.

**Fix.** The paths go to a file, which is read in passes, and the tree's root is computed from them in order. `TestAnAccountLargerThanTheMemoryIsRecalled` has 90,000 records, and passed once with 200,000.

**Cost.** The passes grow with the square of what exceeds the memory: about 16 for a million records on the smallest node.
