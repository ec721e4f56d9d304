# A dropped backlog returned when its host went back into it

**Found by** a model-run check of [the eighth release's accounts](../eighth-release-checks-of-accounts.md#seen-and-left).

**How it showed.** After `hosts drop-backlog`, the host went back to a seq within that backlog. The relay read it from its oldest event, and relayed the rest of the backlog.

**Cause.** Only the cursor kept the backlog out, and a host that has gone back may have given any seq to a new event.

**Fix,** from version 9. The host's row keeps the end of its last drop, and the time on the event there. For 72 hours, an event up to that seq which is dated no later counts as a refusal, so its account is checked.

**What failed.** The first try ignored such events, as a restore does those of a drop that it repeats. Two of 3,000 seeds of the accounts' simulation then ended with an account behind for good. In both the host had reset its stream within seconds of a drop, and its clock was slow. As refusals, such commits still became a `#sync` in two of 2,000 seeds. So the time is now the host's own.

**Elsewhere.** A restore's repeated drop took a rev that is a counter for a date in 1970, so it dropped a later stream's commits. It now goes by the commit's time. That is by reading.

**A bug of the fix.** Seed 933 of the accounts' simulation lost a commit to this rule. The end was dated by its event's time, and a commit by its rev, and that account's revs had fallen behind its host's clock. Staged, 100 of 100 such commits were lost after a reset. Now a claim carries the event's time if its rev is over a second older, and the later of the two counts. So a host that dates its events as it sends them can bring back dropped commits, as it could its other events.

**Cost.** If a host resets its stream after a drop, and sets its clock back, its first new commits become a `#sync`. A host can still date its backlog anew, as it can send it again. A drop with `--through`, or one that a restore repeats, has no such time, and its backlog can still return.

**Test.** `TestAHostThatGoesBackToWithinADroppedBacklogBringsNoneOfItBack` no longer expects the bug. `TestNewCommitsWithSlowRevsAreNotTakenForADroppedBacklog` has the slow revs. `TestABacklogWhoseEndWasGivenStaysDroppedWhenItsHostGoesBack` expects what is left after `--through`. The case of a restore is by reading.

## Seen and left

A model-run check, in `y-accounts`, showed both sides of telling dropped events by their dates, in `hosts/passed.go`. No fix was tried.

- **Clock behind a drop**, new since 0.8. A host that resets its stream with its clock a minute or an hour back lost 10 of 10 new commits to a `#sync`, in 6 of 6 runs. `TestAClockThatGoesBackMakesNoNewCommitADroppedOne` is expected to fail.
- The backlog returns, as in 0.8, if event times are a minute fast or an hour slow, or revs are two minutes fast.
