# `finish-restore` gave up events that the bucket had

**Found by** a model-run check (ops/05). Three more ways were leads of that check and of the review.

| How it showed | Cause |
|---|---|
| One object answered 500 for a minute during a restore, and its seqs were gone for good | The command said yes to every row `Lost`, and that row is also a question about an object that fails |
| It gave up what an unfinished copy of the prefix lacked, after a preview that named nothing | The same, and the preview did not wait for the first listing |
| It gave up files of kept records, which the manual says it never does. `skip-lost` named only the events | The leader's call took no argument, and gave up whatever it had at that moment |
| It gave up a store that was started, and took over 10 s to open its disk | Silence for a fixed time was taken for loss |

**The fix.** One function now gives both what the status shows and what is given up (`upkeep/givingup.go`). The call takes the operator's consent: a range of seqs, or the kept files. A loss has a *doubt* unless a restore is bound to have it: only lost stores had the events, or they are older than the retention. `finish-restore` names the range that it saw, and stops at a doubt. `skip-lost` may go on, and the status says what the doubt is.

A node gives its id from the moment that its port is open. The leader does not remove a store that does so, and its wait for that store's rulings has no skip.

**A loss took two `skip-lost`** ([flaky-tests.md](../flaky-tests.md)). A run that begins among missing objects and goes on in extents is now shown and given up as one. A loss in extents is shown only once no earlier draft is unwritten, so a later draft's writer cannot report a part first. Left: a store looks for a run's end for 5 s at a time, so a very long one can still come in parts, each of which is shown.

**Failed.** A model-run check showed that a leader of 0.8 passes over the consent, and so gave up events for `skip-lost records`. A named loss now has its own route, which 0.8 lacks, and is refused below version 9.

**Not chosen.** To give up any missing objects at the start of the window would also cover a retention that was raised at the restore. But a copy that goes from the newest to the oldest lacks the same ones.

**Left.** A store that still runs 0.8 does not give its id while it starts, so it can be given up as before.

**Cost.** After a restore with a raised retention, or with damaged files, the operator runs `skip-lost` by hand. `TestSegmentsThatExpiredSinceABackupAndWereGivenUpHoldUpNoErasure` raises it, so it now demands the stop and then does that.

**Tests.** `test/regress/restore/consent_test.go`, with 40 segments where the case has 4; `TestALossIsShownOnlyOnceTheEarlierDraftsHaveBeenTried`; `TestNamedEventsAndKeptFilesAreGivenUpApart`.
