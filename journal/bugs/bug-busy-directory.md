# busy-directory: a wave of moves stalled the feed, and its accounts then came at ten a second

**Found by** `scenarios/migrations.yaml`, which 1879d136 passes.

**How it showed.** In a copy with 5,000 moves in 22 s, the feed stood for 3 s, and the last accounts got their `#sync` 90 s after the wave.

**Cause.** At 220 operations a second, no page came without news. The accounts that came late had a first commit which was refused unverified, since their first lookup already showed the move. Such a refusal counts only once the audit log shows a former host. Those logs were read at ten a second, in one line with every other moved account's, though the first lookup had just read each.

**Fix.** A round trip [takes two requests](../ceilings-by-date.md). The first lookup's log is kept if the account has moved lately. Ingest's room for events that wait for a poll assumed polls 800 ms apart, and now stays open through twice that.

**Result.** That copy has a worst p99 of 1.55 s with small repositories. With its usual ones, and four cores for relay and simulator together, it had 1.97 and 2.24 s, before the room was mended. 1879d136 has 0.86 s there, since it trusted the stream's dates.

**Left.** See the table there. After a change of leader the logs are read at ten a second again.

**Cost.** A catch-up has a burst of 45 pages, where it had 60.

**Tests.** Both in `regress/directory/wave_test.go` fail without the fix, as does `TestTheRoomForAPollStaysOpen…`. The simulator's directory refused dates, unlike the reference, and now takes them. `TestOnlyAFormerHostsRefusedCommitCanCauseASync` demanded the second read, and now forgets the kept log first.
