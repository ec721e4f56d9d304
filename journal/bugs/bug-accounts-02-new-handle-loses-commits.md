# A new handle before an account's first lookup ended lost its commits

**Found by** a model-run check of accounts.

**How it showed.** An account that never moved signed up, posted, changed its handle and paused for a moment. With one failed lookup, or no audit logs, a `#sync` stood in for five of its six commits.

**Cause.** With no log, the account counted as having been anywhere up to that operation. At the pause, dates dropped every commit of that invented absence.

**Fix.** [One rule](../dates-only-ask.md), from version 7 on: no date drops a commit that leads to the host's head. A first lookup that gets no answer at all is now repeated, and no longer passes for an unknown past.

**Elsewhere.** A cached log, an operation during the lookup, and a failing export led to the same verdict by date.

**Tests.** `TestNoDateDropsACommitThatLeadsToTheHostsHead`, `TestAnUnknownPastCostsNoCommit`.

**Cost.** With an unknown past, the first commits wait for the host's head, and a pause that is over by then is not told. While lookups fail, an account that has no row waits, as a new one always did.

**Its check** found that the first version [made this wider](../dates-only-ask.md#what-its-check-found), which is mended. With no audit log, commits from before the last operation are still dropped if a break follows them.
