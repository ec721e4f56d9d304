# A visit that was overruled before the relay read of it let a stray commit out

**Found by** reading, when first lookups were built. The test reproduced it on a whole node.

**How it showed.** An account's move was overruled by a later operation. Its host's commit from between the two went out, and a `#sync` stood in for the next valid one.

**Cause.** An export that pages by time marks overruled operations, and the relay dropped those, so it saw no absence.

**Fix.** The mirror's import marks such an account, so that its first event has the audit log read. The feed folds an overruled operation into the one that overrules it. Neither leaves an overruled identity in force, even if the later operation is missed.

**Elsewhere.** The feed had the same hole after any pause. An import also keeps no date for a plain move, so an account with an operation in the last 72 hours is marked too.

**Tests.** `TestAStrayCommitIsRefusedThoughTheVisitWasOverruled`, and a row of `TestAFirstLookupShowsAReturn`, whose row with no lookup now has an older move.

**Cost.** One lookup for each marked account that writes.
