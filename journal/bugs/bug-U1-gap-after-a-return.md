# U1: an account with a gap stayed behind after a return with no date

**Found by** seeds 3000 to 5999 of `test/dst/accounts`, of which 23 failed. The fix for [Q21](bug-Q21-return-heard-of-late.md) caused it. It was not staged on the program.

**How it showed.** An account came back to a former host, or from a tombstone, with no time from the feed, as a `did:web` does. A commit was parked behind a gap, and the host's head was beyond it. Each check changed nothing, so the account stayed behind until its next commit.

**Cause.** With no date, a rev beyond the parked commits drops none of them. But the doubt was kept, and no resync runs while parked commits are in doubt.

**Fix.** That answer ends the doubt. It is taken only once the stream has caught up, so no stray commit is still to come.

**Cost.** None.

**Test.** `TestAGapAfterAReturnWithNoDateIsMended`.
