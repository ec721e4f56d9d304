# K119: a commit from while the account was elsewhere was relayed after its return

What was left open here is settled in [told and seen](../told-and-seen.md).

**Found by** a model-run check of the manual's caveats (`Caveat8`).

**How it showed.** A host wrote while its account was at another host. The account returned, and only then did the stream bring that commit. It went out, and a `#sync` undid it.

**Cause.** It has the present key, chains, and comes from the host that the directory names. Only its rev hints that it is older than the return.

**Fix** (`accounts/returns.go`). The state remembers an account's last home, and the moment of a return to it. A commit that is dated before that moment is parked until the host names a rev:
the `since` of a later commit, a `#sync`, or its answer to a check. The parked commits up to that rev go out, and the others are dropped. An answer that would drop any must stand for 10 s.
The clock only decides who waits, so a slow one loses nothing, and waits once.

**Rejected.** Ending the doubt with the move's own check: a stalled stream brings the commit later than that. Doubting after every move: each new host that writes a moment early would wait for a check.

**Cost.** A few bytes in the row of an account that has moved, from format 5 on. A valid commit from before a return waits for one check.

**What remains.** The relay cannot know of a stray commit that a fast clock dates after the return. A stray `#sync` goes out too. For two moves that are read at once, see [G25](bug-G25-both-moves-at-once.md).

**A case that does not hold.** In `Caveat8` the stray commit no longer goes out, but the case also forbids the `#identity` that consumers are promised for a move. `TestAStrayCommitThatIsReadAfterTheMoveBackNeverGoesOut` replaces it, on the program.

**Tests.** `TestACommitMadeWhileTheAccountWasAwayIsNotRelayedAfterItsReturn`, `TestASlowClockWaitsOnceAfterAReturn`, `TestJudge`.
