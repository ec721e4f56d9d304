# H3: a stranger delayed every consumer by seconds

**Found by** model-run checks of the feeds and of the whole system, at afaf386.

## Parked commits (K46)

**How it showed.** A host parked 300 commits of 900 kB behind a gap, and then filled it. Another host's p99 at 61 consumers was 3.5 s. It is now 0.34 s.

**Cause.** Only a resync released parked commits in steps. A filled gap, a reactivation or a lookup let all of them out in one command.

**Fix.** From format 5 a command may release 176 kB. An account that has more goes into a list in the state, and the leader gives each a turn with a command of its own. Those turns and the steps of resyncs share one pace. A batch now tells each event's size, since the size of the batch says little. The account's other events wait at its host meanwhile ([N59](bug-N59-paced-release-overtaken.md)), and a disputed commit stops the release.

**What failed on the way.** To let everything out before any other event of the account would keep their order in every case, and give the stranger his lump back for one `#account`.

**Cost.** One byte for each claim in the log, and a new command. If an account moves or changes its key while its commits are going out, the rest are refused as any commit in flight then is, and a `#sync` stands in.

**Left open.** An account that is at its limit of parked commits still pushes one out for each that comes, whatever its size.

**Tests.** `TestOthersGoOnWhileParkedCommitsAreReleased` (regress/edge), which fails at afaf386, and `TestLargeParkedCommitsGoOutInStepsWhateverFreesThem` (sequencer/state).

## Records that swell

One account's records of empty byte strings delayed a post by 4 s. The bound on JSON is in [H1](bug-H1-memory-of-strangers.md).

## A late hello

**How it showed.** An idle edge's only consumer sent its hello after its position had expired. The next consumer got nothing for 16 s.

**Cause.** The idle feed started at the head from before the hello, and never moved from an expired position.

**Fix.** It starts at the newest head that the node has heard of, and moves there if its position expires.

**Tests.** `TestALateHelloDoesNotStartTheFeedInThePast` and `TestAFeedWhosePositionHasExpiredGoesOnFromTheHead` (role/edge). Both fail without the fix.
