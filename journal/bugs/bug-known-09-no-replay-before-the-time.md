# known/09: no replay after a crash while the way out was down

**Found by** a model-run check of the known bugs (V27).

**How it showed.** A lone node restarted while it reached neither the directory nor a host, and answered every replay with 503.

**Cause.** A leader served nothing before its jump, which waits for a proved time.

**Fix.** After a second of that wait, it answers the few calls that an edge needs, and commits nothing (`sequencer/replays.go`). Consumers at the head get `FeedHalted`, and go on across the jump. Health stays 503, and `/readyz?exclude=feed` is 200.

[D1](bug-D1-shared-wrong-clock.md) had left this because nodes take the jump as the sign that a state may be old. So such a leader answers only processes that have followed no other, and have nothing in memory that it could lack.

**A false `FutureCursor`** came with that. On an old disk, a cursor from the lost part was above the head, and stock clients drop such a cursor. A time from that part was taken with no notice. The bounds now say that a jump is to come, and until then any cursor past the head gets 503.

**A silent bucket: an attempt that was undone.** The fix of [core/06](bug-core-06-silent-bucket.md) stopped replays too, where the sixth release had gone on after a stop of under ten minutes. Replays give out no seq, so they were served again after such a stop. A model-run check of the stores then started an old disk, and a lost relay, beside a bucket that gave 503. Both replayed posts that had been confirmed as erased. They look like a power cut, and only the bucket has the redaction, so no part of that demand is safe.

**Beside a sound bucket** the old disk also replayed them, for some seconds, since only a restore looked for later rulings before it served. Every start that jumps now reads them first, and no replay is served before the jump if there are any.

Only the elected node shows its wait. The others had repeated its advice to skip "on this node".

**What is left.** A restored state serves nothing until it has its later redactions. Nor does a relay that cannot read its bucket.

**Cost.** Such a start asks for the bucket's rulings too. Waiting until they could be read was undone, since it stopped a restart beside a bucket that only refuses lists, which `TestABucketThatCannotBeListedStillGetsUploads` forbids. An old disk beside such a bucket lacks the later rulings until it can be listed.

**Test.** `TestReplaysAreServedBeforeTheTimeIsProved` and `TestAnOldDiskPutsOffALostCursorUntilItHasJumped` (regress/leader); `TestAnOldDiskServesNothingThatTheBucketShowsToBeTakenDown` (regress/restore). `TestReplaysAreServedWhileAStartWaitsForTheBucket` is expected to fail.

**Its check** found that one `getLatestCommit` ended a leader that served only replays. The fix of known/10 asks whether an account is doubted, and such a leader has no identities. It now makes no lookup. `TestReplaysAreServedBeforeTheTimeIsProved` has that request, and panicked without this.
