# Q29: a head that was signed again counted as a rewind

**Found by** a model-run check of moves.

**How it showed.** A new host signed the same tree at the same rev, and sent its `#sync` before the account was active, or none. Consumers got `desynchronized` for good, and never the new head.

**Cause.** The check took any other commit at our rev for a rewind.

**Fix.** It fetches the repository. The same tree gives a `#sync` at the same rev. Another tree, or a bad signature, is a rewind as before.

A second check found that an account which was `desynchronized` already was never fetched (Q63). It now is, once for each head and key.

**Cost.** One download before such a rewind is announced, and one more under each new reader.

**Tests.** `TestAnotherCommitAtOurRevIsARewindOnlyWithAnotherTree`, `TestAHeadThatIsSignedAgainGoesOutAfterItsCheck`, `TestJudge`.
