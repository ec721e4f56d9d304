# An account that moved lost its records (user/02, field/06)

**Found by** a model-run check that used the relay as an app would, on reference PDSes, and one of the habits of real hosts.

**How it showed.** A quiet account moved, and apps and backfills had 0 of its 5 posts. So did one that had moved before the relay began.

**Cause.** The new host serves the old commit under the old key. It also lists a rev that it has made up, above the export's.

**Fix.** An export verifies under a former key of the audit log, if the present host's `getLatestCommit` names that very commit. For an account with no commit in the feed, an export below the listed rev pays the debt on the same condition, and the sequencer stores its head. Trusting the listed commit was not chosen, since nobody has signed a list.

**Elsewhere.** Imports and entries share the code. A `did:web` has no audit log, and falls back on the kept rows (field/05).

**Test.** `TestAFormerKeyCountsOnlyForTheHeadThatTheHostNames` and `TestAccountsThatAreListedWronglyOrNotAtAllAreBackfilled` failed on 1879d136. The three cases of the finds hold.

**Cost.** One call to the host and one to the directory for each export with a bad signature.

**What its check found.** The first version took any key of the log, even an overruled operation's, for any rev, so a host with a revoked key could write new records into backfills (f-records/01). A former key now counts only if an operation that stands has named it, for a rev from before it was replaced, and while the feed has no head of the account. `TestAFormerKeySignsNoLaterRev` failed before that.
