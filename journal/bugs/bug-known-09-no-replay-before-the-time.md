# known/09: no replay after a crash while the way out was down

**Found by** a model-run check of the known bugs (V27).

**How it showed.** A lone node restarted while it reached neither the directory nor a host, and answered every replay with 503.

**Cause.** A leader served nothing before its jump, which waits for a proved time.

**Fix.** After a second of that wait, it answers the few calls that an edge needs, and commits nothing (`sequencer/replays.go`). Consumers at the head get `FeedHalted`, and go on across the jump. Health stays 503, and `/readyz?exclude=feed` is 200.

[D1](bug-D1-shared-wrong-clock.md) had left this because nodes take the jump as the sign that a state may be old. So such a leader answers only processes that have followed no other, and have nothing in memory that it could lack.

**What is left.** A restored state serves nothing until it has its later redactions. Nor does a relay that [cannot read its bucket](bug-core-06-silent-bucket.md), or finds a later history there. On an old disk, a cursor from the lost part gets `FutureCursor` until the jump, and `OutdatedCursor` after it.

**Cost.** None.

**Test.** `TestReplaysAreServedBeforeTheTimeIsProved` (regress/leader). `TestReplaysAreServedWhileAStartWaitsForTheBucket` (regress/restore) is expected to fail.

**Its check** found that one `getLatestCommit` ended a leader that served only replays. The fix of known/10 asks whether an account is doubted, and such a leader has no identities. It now makes no lookup. `TestReplaysAreServedBeforeTheTimeIsProved` has that request, and panicked without this.
