# A dropped backlog returned when its host went back into it

**Found by** a model-run check of [the eighth release's accounts](../eighth-release-checks-of-accounts.md#seen-and-left).

**How it showed.** After `hosts drop-backlog`, the host went back to a seq within that backlog. The relay read it from its oldest event, and relayed the rest of the backlog.

**Cause.** Only the cursor kept the backlog out, and a host that has gone back may have given any seq to a new event.

**Fix,** from version 9. The host's row keeps the end of its last drop, and the time on the event there. For 72 hours, an event up to that seq which is dated no later counts as a refusal, so its account is checked.

**What failed.** The first try ignored such events, as a restore does those of a drop that it repeats. Two of 3,000 seeds of the accounts' simulation then ended with an account behind for good. In both the host had reset its stream within seconds of a drop, and its clock was slow. As refusals, such commits still became a `#sync` in two of 2,000 seeds. So the time is now the host's own.

**Elsewhere.** A restore's repeated drop took a rev that is a counter for a date in 1970, so it dropped a later stream's commits. It now goes by the commit's time. That is by reading.

**A bug of the fix.** Seed 933 of the accounts' simulation lost a commit to this rule. The end was dated by its event's time, and a commit by its rev, and that account's revs had fallen behind its host's clock. Staged, 100 of 100 such commits were lost after a reset. Now a claim carries the event's time if its rev is over a second older, and the later of the two counts. So a host that dates its events as it sends them can bring back dropped commits, as it could its other events.

**Cost.** If a host goes back to within the backlog, and sets its clock back too, its first new commits become a `#sync`. A host can still date its backlog anew, as it can send it again. A drop with `--through`, or one that a restore repeats, has no such time, and its backlog can still return.

**Test.** `TestAHostThatGoesBackToWithinADroppedBacklogBringsNoneOfItBack` no longer expects the bug. `TestNewCommitsWithSlowRevsAreNotTakenForADroppedBacklog` has the slow revs. `TestABacklogWhoseEndWasGivenStaysDroppedWhenItsHostGoesBack` expects what is left after `--through`. The case of a restore is by reading.

## Clock behind a drop

**Found by** a model-run check, `y-accounts/02`. A host that reset its stream with its clock a minute or an hour back lost 10 of 10 new commits to a `#sync`, in 6 of 6 runs. Release 0.8 relays them.

**Cause.** Any event up to the backlog's last seq and date counted as dropped, whatever stream it was in.

**Fix.** Dropped events can only return in a stream that begins as the old one did.

- The backlog has a first seq too. What lies before it was never dropped, and a stream that begins anew spends its first seqs there. Backlogs within 72 hours of each other are joined.
- The row keeps the marks of the event before the backlog, and of the host's oldest one. A claim for another event at either seq ends the rule.

**What failed.** A model-run check of the fix (`t-losses/05`) found the mark before the backlog wrong in two ways. After a takedown it had no digest, so the takedown now keeps it. And if the host had reset its stream during its ban, the mark was the old stream's: the dropped stream belied it, and all 30 dropped events went out. The drop now asks the host for that event, which costs one more connection. `TestANewStreamEndsTheDropOfATakedownAsThatOfABan` and `TestADroppedBacklogStaysOutWhateverCameBeforeIt` have both.

**Not built.** A lowest date. It would help only if the clock fell back by more than the backlog lasted.

**Left open:** a stream that shows neither mark changed, and whose new events have the backlog's seqs and dates. The relay has not read the backlog, so it sees just what it would see of the dropped events. That includes the check's variant in which the new stream begins at seq 16 of 41. A refusal or a `#sync` at a mark shows nothing, and other accounts' events may be judged before the one at the mark.

**Tests.** `TestAClockThatGoesBackMakesNoNewCommitADroppedOne` no longer expects the bug. It has ten times the events, and a takedown. `TestTwoDroppedBacklogsBothStayOutWhenTheirHostGoesBack` guards the first seq. `TestAHostThatGoesBackIntoItsBacklogWithItsClockLosesNoNewCommit` expects what is left.

## Seen and left

The same check had the backlog return, as in 0.8, if event times are a minute fast or an hour slow, or revs are two minutes fast. No fix was tried.
