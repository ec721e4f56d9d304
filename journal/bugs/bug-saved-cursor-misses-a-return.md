# A saved cursor of `listReposByCollection` missed accounts that joined again

**Found by** a model-run check of the clients, on reference PDSes. 1879d136 has it too.

**How it showed.** After a page, one of its accounts deleted its only record and another was deactivated. Both came back. The page's cursor gave neither, unless the relay had been restarted.

**Cause.** A node remembers the accounts that a listing has given, so that the next page need not read all earlier rows. Nothing took an account out of that set.

**Fix.** Each page first reads the deaths since the last one, and forgets the accounts that have left, by the same rule as a rescan. If a purge or a lost file has changed those deaths, it rescans. To rescan for every page was not chosen, since a listing would take quadratic time.

**Test.** `TestASavedCursorGivesTheAccountsThatJoinAgain` (regress/backfill) got 1 of 4 accounts before. It has an account leave in each of the three ways, and one that stays.

**Cost.** A listing is allowed 32 bytes an account where it had 20, so a node remembers fewer before it gives repeats. A cursor that has rested through a purge is resumed by a rescan.
