# N71: the list of releases was slow, stopped an honest host, and lost commits

**Found by** a model-run check of the attempt at [H3](bug-H3-strangers-delay-everyone.md), which caused it.

**How it showed.** 2,000 accounts with one parked commit each took up to 38 s. Another host, whose `#identity` waited behind them, was 33 s late and was dialled 2,742 times; one with a short window overran it. Keys that changed meanwhile cost 490 commits.

**Cause.** One account had its turn every 20 ms, and an event that waited gave its host a new assignment at each try.

**Fix.** The paced release was undone, and parked commits go out at once again. [H3](bug-H3-strangers-delay-everyone.md) has the reasons.

**Test.** `TestParkedCommitsAreOutBeforeAnythingCanOvertakeThem` (sequencer/state).
