# accounts/05: with `--sweep-interval 0` there was no first sweep

**Found by** a model-run check of accounts.

**How it showed.** A new host's `listRepos` was never called, so its silent accounts stayed unknown.

**Cause.** A host with no sweep, or only part of one, was due at once only if there were regular sweeps.

**Fix.** It is due at any interval.

**Elsewhere.** Lookups of listed accounts that had failed were not repeated with that setting either.

**Cost.** A relay with that setting sweeps each host once after the upgrade.

**Tests.** `TestAHostIsSweptAtFirstWithNoRegularSweeps` fails without the fix. The last line of `TestRestartsNeitherAddNorDelayASweep` demanded the bug. It now demands one sweep of a new host, and none of a swept one. `TestAListsStatusCountsOnlyOnceItHasStood` counts calls of the list, so its host is now one that has been swept.
