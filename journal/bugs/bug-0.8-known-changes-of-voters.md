# Two stops around a change of voters

**Found by** the run on [nine machines](../where-the-time-goes.md#what-holds-the-survivors), and by [a flaky test](../flaky-tests.md).

## Heir that is behind

**How it showed.** A demoted leader handed over twelve times in 8 s, to a voter that never stood.

**Cause.** Raft does not stand while a committed change of the group waits to be applied, yet the voter said that it was fit.

**Fix.** It is unfit until then. The line that the journal had proposed also counted a change that is not committed. That would have been a new stop: a leader whose disk stalls on such an entry can commit nothing, and would have found no heir.

**Test.** `TestAVoterThatSaysItIsFitStandsWhenItIsHandedTheLead`. The run on nine machines was not repeated.

## The leader dies just after a change

**How it showed.** `TestRestoredGroupGrowsAgain` stopped the leader once the third seat was reported, and the others, which still took themselves for a group of two, waited for it. The tests had been changed to wait longer.

**Cause.** `Reconfigure` was done once most voters had the entry. Raft uses a membership only once it knows it to be committed.

**Fix.** It is done once most voters have also said that they know. Any quorum then has one that does, which tells the rest with its pre-vote. The tests' wait is taken out again.

What an operator sees was safe already: a seat shows in the view by a later entry, whose message carries the commit. Before that the group has two voters, and bears no loss at any moment, so the heartbeat adds no new kind of stop.

**Cost.** A change is done up to one heartbeat later.

**Tests.** `TestTheLeaderMayDieOnceAChangeOfVotersIsDone` (test/dst) was stuck without the fix. `TestTheLeaderMayDieAsSoonAsTheThirdVoterShows` (regress/leader) guards what an operator sees.
