# t-ops/01: silent accounts used up a host's limit, and those that wrote were held

**Found by** a model-run check of the operator's tools.

**How it showed.** A host with 100 silent accounts and 10 writers was imported from indigo, with its limit of 100. None of the writers' 30 commits was relayed.

**Cause.** The first sweep gave the places to accounts in the order of the host's list. indigo counts only accounts that it has seen on the stream.

**Fix.** From version 7, an account that a sweep lets in under a limit counts as *silent* until its first event. A held account is let in at its own event if only silent ones keep it out. It gets an `#account`, and a `#sync` only if an earlier event was dropped.

Two other ways were rejected. If listed accounts had no limit, a limited host could fill `listRepos` and the kept records. If a writer displaced a silent account, one that is in could be held later.

**Cost.** A host can reach twice its limit, once its silent accounts write too. Accounts that were let in before the upgrade, or before the limit was set, keep their places, so such a host needs `hosts limit`.

**Test.** `TestListedAccountsKeepNoWriterOut` fails without the fix.

**Tried and undone.** Twice the limit is weaker than the last release, so a writer was made to displace a silent account. A model-run check then had three displaced accounts deleted, taken down and emptied at the reference PDS. None of it reached the feed, and backfills went on serving their records. That is worse than a loose limit.

**Open.** Once silent accounts fill the limit, a new writer must be held, displace one, or pass the limit. The first is this bug and the second was undone. To let no silent account in would leave them out of the backfills of every limited host. `TestNoMoreAccountsWriteThanAHostsLimitAllows` is expected to fail.
