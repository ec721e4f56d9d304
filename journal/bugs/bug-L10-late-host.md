# L10: a late host lost its commits to resyncs

What was left open here is settled in [told and seen](../told-and-seen.md).

**Found by** two model-run checks, of hosts and of the clients' record. K23 is the same mistake.

**How it showed.** A host sent every commit, in order, but 30 to 40 s late. One sweep or one change of handle began a resync to the host's
present head. The commits that followed were below that head, so they were dropped and began the next resync: 541 of 900 never came.

**Cause.** Repair asked where the host's stream *ended*, and took that for all that the host had done. It believed a lateness of 15 s at most,
since a wrong clock looks the same. One second's silence on a second connection, or an idle socket behind a parked commit, counted as proof.
A resync also went to the head of its export, however much newer that was than the answer for which the stream had been awaited.

**Fix.** `policy/catchup.go` has one rule, and there is no second connection any more.
- A stream that advances has caught up once it brings a commit that was made after the rev in the answer. Both times are the host's, so a wrong clock cancels out.
- A stream that does not advance is dialled again. Its silence counts after 15 s, or 30 s if it has not reached the named rev. The lag of its last live events is added.
- A status has no rev. Its wait is the lag, as far as the revs that the host has named lately show that its clock is not merely slow.
- The account's own events must have their receipts (`triage.Barrier`). Before, this was either all of the host's events or none.
- An export that is newer than the answer waits for the stream again. If commits are parked, only those go out.

**Rejected on the way.**
- The `Date` header as the host's clock: it is often a proxy's, and a host with a slow clock behind it would never be repaired.
- The newest time ever seen as the stream's clock: one account with a fast clock then vouches for its whole host.
- A patience of 60 s for a named commit: the scenarios allow a feed 45 s to settle.
- The events' own `time` as the stream's clock: see [N55](bug-N55-event-times.md).

**Failed on the way.** A sweep no longer waits for all events to settle, so it could record an epoch as compared that a new reader then used again, for a real reset.
One seed in 1,500 of the accounts' simulation showed it. Only a settled epoch is recorded.

**Cost.** On a silent host a gap is mended after about 15 s, and a lost last commit after 30 s, where both took 3 to 5 s. A busy host is as quick as before.
`make test` waits about that much longer in ten tests.

**Why the seconds stay lost.** On a silent host, the only evidence that a commit will not come is silence. A parked commit does not show it either: its predecessor may be behind a stall
(`TestCommitsOutOfOrderOutlastAStall`). The one quick sign, a new connection that repeats our last event and is then idle for 2 s, lost commits, and is gone: see [M24](bug-M24-outage-as-silence.md).
`FutureCursor` would prove where a log ends, but not that a late host has written its commit there yet.

**What remains.** A host whose events were punctual, which then says nothing for over 30 s on a new connection, cannot be told from one that lost the commit.

**Tests.** `TestCatchUp`, `TestAnExportDoesNotOvertakeTheStream`, and in `test/regress/repair` `TestALateHostLosesNoCommit`,
`TestAGapOnALateHostCostsOnlyItsOwnCommit` and `TestCommitsOutOfOrderOutlastAStall`. All seven cases hold.
