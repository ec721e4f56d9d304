# Q14: with two of five voters away, an orderly restart of a third stopped the feed

**Found by** a model-run check of the core. afaf386 did the same.

**How it showed.** Three of five voters ran and reached each other, but the restarted one waited until an absent one returned.

**Cause.** The proof of [S10](bug-S10-restart-beside-a-dead-voter.md) was left only among three voters. Among five a run can recover without asking any single keeper.

**Fix.** One of five leaves it with exactly two, and needs that same run's proof from both. A run that recovers otherwise asks three of the four others, so one of the two, which then withholds it from later runs.
Leaving it with more would be wrong, since two runs could each be given it by a pair of their own. Followers exchange no heartbeats, so among four or more voters they now send each other their tokens.

**Cost.** Ten small messages a second between each two of five voters. A crash stays open, as among three.

**Tests.** `TestAVoterRestartsWhileTwoOfFiveAreDead` (regress/leader), `TestOneOfFiveVotersNeedsOnePartingFromBothKeepers` and `TestAPartingIsLeftWithJustEnoughVotersToMeetEveryRun` (core). The simulation sends these partings among its old disks.
