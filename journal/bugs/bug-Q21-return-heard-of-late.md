# Q21: valid commits were dropped after a return to a former host

**Found by** a model-run check of the fix for [K119](bug-K119-stray-commit.md), which caused it.

**How it showed.** An account moved back while the relay was stopped, and wrote five commits. A later gap or `#sync` dropped all five, and a deactivation left them parked.

**Cause.** The return was dated by when the relay applied it, so the whole backlog counted as made while the account was elsewhere. A rev beyond them all then dropped them.

**Fix.** The feed gives the time of the operation that named the host, and that dates the return, also if a lookup has shown it first. A `did:web` has no such time. Its commits still wait for the host's word, but only a word that contradicts them drops them.

**Cost.** A number for each change in the log, from format 5 on. A `did:web`'s stray commit goes out if a `#sync` or a gap follows it, as at the release before.

**Tests.** `TestAReturnThatIsHeardOfLateDropsNoCommit`, `TestCommitsFromAfterAReturnOutlastAnOutageAndADeactivation`.
