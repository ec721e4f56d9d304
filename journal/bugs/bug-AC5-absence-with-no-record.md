# A stray commit goes out if nothing records the absence (AC5)

**Found by** the accounts' simulation. It is fixed in part.

**How it showed.** An account leaves a host and returns before its first lookup, and has no audit log. A commit that the host made meanwhile, and has dropped, begins its chain.

**Cause.** The relay knows of no move, so nothing waits for the host's head.

**Fix, for a `did:web`.** From version 7 on its first commits wait for that head, and those beside it are dropped. That costs one check for each such account, about a second before its first commit. `TestAWebAccountsFirstCommitWaitsForItsHostsHead` failed before.

**Open.** A commit before a break is kept, since dropping it would cost every `did:web` the valid commits before a gap in its first backlog.

A `did:plc` at a directory with no audit logs is not held either. There the rule would apply to every account, with two calls to its host before its first commit, against P4. That was not built. The public directory and the reference one serve the logs. `TestAStrayCommitIsRefusedThoughNothingRecordsTheAbsence` is expected to fail.

**Its check** found [faults in the first version](../dates-only-ask.md#what-its-check-found).

**With no change feed** a known account's round trip between two lookups is not seen either, as a model-run check showed. The audit log has it, but is read only when the host differs. Reading it at each lookup is left to try.
