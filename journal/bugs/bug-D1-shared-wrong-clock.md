# D1: a wrong clock that all nodes shared dated events

**Found by** a model-run check of the fix for [W6](bug-W6-wrong-clocks.md). afaf386 did the same.

**How it showed.** Three nodes that were all an hour fast, or ten minutes slow, dated every event so, though the directory and the hosts had the right time. Where the directory had overruled the clocks at first, they took over once most were heard.
Three that booted with unset clocks added a stride at each boot, so a restore lowered the seq (Q13).
Events that are dated ahead stay so, and a time cursor skips those that are dated early.

**Cause.** A majority of clocks counted as a proof, and then nobody asked outside. But nodes boot together, from one image or with one time server. And what a leader had found out was in its memory alone.

**Fix.** One rule: only the outside proves a time, and the log carries the proof (`plan/clock.go`, `plan/faces.go`).

- The nodes have one voice together, against the directory's and each of three hosts'. With no host to ask, the earlier of most nodes' time and the directory's wins, and hosts are asked before the first event.
- Each tick records the proved time, and by how much each clock differs. A leader that takes over corrects the clocks by that, so a failover needs no directory, and no longer waits a second for the clocks of most members. An idle spell changes nothing, since ticks go on.
- After a restart the record is only a suspicion, as the clock may have been put right, or reset. Hosts may then bear out the clock or the corrected clock, so an outage of the directory alone stops nothing. They still cannot set a time of their own.
- Every command that can make an event waits while the only clocks are known to be bad. Before, only a new session did.
- A clock that is behind the seq now waits for a proof under `flow` too. It added a stride at each boot, and nine take the seq past 10^15, where the records feeds read a cursor as a time.

**What failed.** An earlier attempt kept the proof in memory, and asked again in each term. A failover in a 3 s outage then dated events by the fast clocks, and a slow clock passed for right after an idle spell, being later than the last event. It also held every start in an outage for a minute.
Serving history before the jump was weighed, and left: stores and edges take the jump as the sign that a state may be old.

**Three holes in the first form,** which a model-run check found.

| How it showed | Cause | Fix |
|---|---|---|
| Q52. Fast clocks were put right, the leader was killed, and a takedown dated the feed an hour ahead | The log spoke of wall clocks, and the next leader went by what the processes still believed. An operator's command did not wait for the first question | Either time of a clock that has leapt may go on from the log, and neither counts by itself. Such a command waits for one try |
| Q53. With a proxy's 503 that had no `Date`, unset clocks added a stride | Any answer without one meant a directory that never tells the time | A 5xx is an outage, and a bad clock is not excused once a time has been proved |
| Q56. While the elected node waited for the time, health blamed absent voters | Only its log knew | Its health says so |

**Cost.** A cluster now asks the directory for the time each minute, and its start waits up to 2 s for that. While no time is proved and something waits, the directory and three hosts are asked twice a second.
A restart on a clock that is known to be bad, with neither directory nor hosts, relays nothing. It serves history only if the corrected clock is within two minutes of the log. The state has a new field, from version 5 on.

**Tests.** `TestAWrongClockThatAllNodesShareDatesNothing` (regress/leader), `TestAClockThatIsKnownToBeBadDatesNothingAfterARestartInAnOutage` (role/sequencer), `TestAClockThatWasOverruledDatesNothingInALaterTerm`, `TestWhatDiscreditsAClock` and `TestWhichClockCounts` (plan). For the holes, `TestAClockThatWasPutRightCountsAfterAFailover` (plan), `TestAnAnswerWithNoDateExcusesNoBadClock` and `TestALeaderThatWaitsForTheTimeSaysSo` (role/sequencer).

**Since.** [One proved time](../proved-time.md) replaced this, and says what is left.
