# known/04 (V11): a reset during a restart silenced a host for five minutes

**Found by** a model-run check of the known bugs.

**How it showed.** A host that sends no `FutureCursor` began its stream again while its reader restarted. None of 75 commits came in 150 s, and `#sync`s later stood in for them.

**Cause.** A new stream shows by a commit below the cursor that is newer than all that was read. A new reader did not know how new that was, and took five minutes after its own start. It also glanced at the host only once for each connection, when the new stream may have no event yet.

**Fix.** From version 7 the state keeps, beside the cursor, a date that no commit up to there exceeds (`hosts/landmarks.go`). It comes from the claims' revs and times, so it is the host's own clock that is compared. Where the cursor passes events of unknown date, as in a dropped backlog, it is the latest that they can have. Glances are repeated, at pauses that double from 5 s to 10 minutes.

The date only prompts a second reading of the stream, in which old commits count as replays.

**Elsewhere.** A failover and an eviction make such a reader too, and get the same date.

**Left.** The five minutes still apply to a host that has sent nothing since the upgrade, to one whose revs are counters, and after an event of unknown date. A `#sync` then stands in.

**Cost.** About 12 bytes in each host's row. A host that never repeats its last event gets a second connection every 10 minutes while it is silent.

**Tests.** `TestASilentResetDuringARestartLosesNothing` fails without the fix. `TestNoCommitUpToTheCursorIsNewerThanItsDate` covers the stored date.

**A model-run test of the fix** had a backlog relayed that the last release had dropped. The first stored date was that of an old rev, though the cursor had passed newer commits before the upgrade. A first date beside a cursor is now the latest possible. `TestAFirstDateCoversWhatTheCursorPassedBeforeTheUpgrade` fails without that.

**Second fix.** From version 7 the claim of a commit whose rev is a counter has the event's time, which dates the cursor. A host that takes one connection gets its glance when repair has that replaced. The tests are `TestASilentResetDuringARestartIsSeenWhereRevsAreCounters` and `TestASilentResetIsSeenOverOneSubscription`.

**Third fix.** A model-run check showed that the reset went unseen if one earlier commit was dated ahead. While the stored date lies ahead, the state now also keeps when the cursor last passed an event. A commit that is dated after that shows a reset, if the host is silent and the glance ends before the cursor. `TestACommitThatWasDatedAheadHidesNoResetDuringARestart` shows it.

As first written, that had a host with a fast clock read again from its start if it erased its last event during a restart. A backlog that the last release had dropped, which nothing records, would then have gone out. So a glance now holds its last 64 commits against their accounts (`stream/glance.go`), and only one that is neither relayed, parked nor barred counts. A host with a recorded drop keeps no such date at all.

**Fourth fix.** The accounts also give a sign that needs no clock: a commit under a lower seq than the one that it builds on, which was read in this epoch. No commit of a dropped backlog is like that. `TestACommitThatWasDatedAheadHidesNoResetAfterADroppedBacklog` fails without it, and `TestAGlanceHoldsItsCommitsAgainstTheirAccounts` has both rules.

A model-run test of that found the same loss with no restart, since only a new reader had the date. A running one now keeps it too: `TestACommitThatWasDatedAheadHidesNoResetFromItsReader`.

**Cost.** About 10 bytes in the row of a host whose clock is fast, and a call to the leader for each glance that shows commits.

**Open.** After a drop, that leaves the reset in which only accounts write that had no later seq, as that test's second row shows. Such a commit looks like one of the dropped backlog, which was never read: it is unseen, under an old seq, and no newer than the dates that the cursor has passed. To take it for new could relay the backlog. Any commit that is made after the wrong date, so within five minutes, ends the doubt, and only a sweep before that sends a `#sync`.
