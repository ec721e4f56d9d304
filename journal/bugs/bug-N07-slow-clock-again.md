# N07: a slow clock's live commits were passed over again

**Found by** a model-run check of the fix for [N02](bug-N02-survey-and-silence.md), which caused it.

After `drop-backlog` and one cut connection, a host with a slow clock had all its live commits passed over. That fix had made the lull that ends a replay 30 s, and
had left a host with an empty log on the clock for good. Both are undone, since a flood that is relayed is better than commits that are lost.

That still lost such a host's commits before the first lull of 2 s, which the release before had relayed.

**Cause.** One connection both replayed the log and brought the live events, so only a clock or a lull could tell them apart.

**Fix** (`stream/seam.go`). After a dropped backlog every connection is live until there is a cursor, and its survey looks for what was written during the break.
If a live event comes first, its seq bounds the doubt: the log is replayed, and only events below that seq can be passed over. No lull counts there.
After three connections whose survey did not work, the old way serves, since the host may take one subscription at a time.

**Rejected.** Taking the host's clock error from that live event: a late stream, or one account's clock, would then let the whole flood out.

**Cost.** One more dial. Commits from a break come 2 s later.

**What remains.** With a slow clock and no cursor, commits that were made during a break, and are dated before the first connection, become a `#sync`. Nothing tells them from the backlog, and the release before lost them with any clock.

**Tests.** `TestASlowClockLosesNoCommitWithoutASurvey`, `TestAHostThatTakesOneSubscriptionLosesNothingNewAfterADrop`, `TestTracker`.
