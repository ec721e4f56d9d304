# kept/09: one large account's return filled the budget for good

**Found by** a model-run check, `kept`.

**How it showed.** An account with 40 MB returned. The files then stayed at their budget, and a backfill lacked its records and others' new ones. That took one restart at a budget of 54 MB, or no fault at the default budget.

**Cause.** An entry that is cut leaves its rows beside the older, spare ones. Those left only once an entry had ended, and none was called for until there was room. And where the projected window did not fit the disk, an entry could not pass the budget at all, however much was free.

**Fix.**

- A purge drops a spare row once its path has a newer one. It takes the seqs of the entries with no end from the deaths, and reads those rows. So no file has a new layout. An entry that a new keeper doubts now notes its pieces too, but still not its end.
- An entry may borrow what the window has yet to take, up to twice the budget. That also ends the lead that left-out accounts were not fetched while the projected window did not fit.

**Options that were not built.** A death for each row of each entry costs every resync bytes and every node memory, and a seq has only one death. To give an entry the room of the one that it replaces lasts for two tries.

**Cost.** In a purge, each store reads the rows of the unended entries once more, and holds an item for each, up to as many as it takes deaths. An account that has grown can keep borrowed room from the window.

**Left.**

- **no room to fetch again**: the live records take over seven eighths of the budget, or the stores cannot hold them twice, or 1 GB more. To fetch regardless would hide an account's rows and then cut its entry. A cure must make the keeper wait for purges in the middle of an entry, and was not built.
- Doubled rows whose deaths an earlier release has purged stay until the account's next entry. A relay that is stuck at its upgrade needs a larger budget once.

**Tests.** `TestEntriesThatBreakOffDoNotFillTheBudgetForGood` and `TestAReturnBorrowsTheRoomThatTheWindowHasYetToTake`. The first passed once with 300 MB. Both cases hold. `TestKeptRecordsGetWhatTheWindowLeaves` demanded the old limit in three rows.
