# U3: a reset went unseen at a host whose last event had expired

**Found by** tracing seed 3211 of `test/dst/accounts`.

**How it showed.** A quiet host's last event expired. The host then reset its stream, and had written more events than the cursor by the time that the relay connected. The first ones were skipped, and a `#sync` stood in.

**Cause.** Only the event at the cursor shows that a stream is the same, and the relay [stops asking](../quiet-hosts-in-the-soak.md) for one that has expired.

**Fix.** If such a host's first event was made before the connection opened, a second connection asks for the event at the cursor. Any event up to there is taken for a new stream, which is read from its oldest.

**Rejected.** Asking on every connection, which doubles the dials of all quiet hosts at each failover.

**Cost.** One more dial when a quiet host has written while it was not connected, for which its first event waits up to 8 s. A host with a fast clock, or one that takes a single subscription, is left to the sweep as before. So is one that replays from the cursor, and a host that brings expired events back has a dropped backlog relayed: both are [Y23](bug-Y23-expired-events-come-back.md), which is open. A half-upgraded cluster can dial a host more often ([Y24](bug-Y24-three-side-effects.md)).

**Test.** `TestAResetIsSeenAtAHostWhoseLastEventHadExpired` (regress/repair).

## Seed 3211

It fails at 570ddb1. Later changes draw its random numbers in another order, so it passes now for no good reason.
Its host reset the stream, wrote exactly 22 events, which was the relay's cursor, and let them all expire while it was down. It then gave the same answers as a quiet host whose last event has expired.
The test's expectation was wrong: it had sweeps off, and only a sweep can find that. `TestASweepFindsAResetThatNoStreamShows` stages it with and without sweeps.

## Other seeds

Seeds 3000 to 5999 found [U1](bug-U1-gap-after-a-return.md) and [U2](bug-U2-rewind-never-told.md). One of those seeds still fails, and one of 6000 to 9999. Neither was fixed, or staged on the program.

| Seed | What happens |
|---|---|
| 4396 | A dropped backlog, takedowns and tombstones hide all of an account's commits, and a sweep lists its head. A tombstone's end counts as a move, so that head counts as one that [it came with](bug-Q212-listed-account-moves.md), and gets no `#sync` |
| 9494 | A host loses events while one of their accounts is being checked. The sweep after the reset passes over marked accounts, and that check ends at an older head, so the account waits for the next sweep. Marking it again was not built, since a host that keeps resetting would restart every failed export |
