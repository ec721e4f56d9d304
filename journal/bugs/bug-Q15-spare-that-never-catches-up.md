# Q15: a demoted spare was chosen for a dead voter's seat, and never took it

**Found by** a model-run check of the core.

**How it showed.** Of two spares, the one with the lower id had a closed port, or syncs of 600 ms. A dead voter kept its seat for good, and `cluster remove` did not end, though the other spare was sound.

**Cause.** Spares were chosen by id, whatever their condition. And a node was recovered only once its log was as long as the others' *newest* answers, which came each 200 ms. A slower disk never got there under load.

**Fix.** A sound spare comes before a demoted one. The floor of recovery now only falls: what the others took after they first answered cannot hold a confirmation of this node's earlier run.

That missed a spare which only the leader cannot call, since no probe need cross that link (Q55). So a spare that has not answered the leader for 5 s as a learner is passed over, whatever the cause, and spares are tried in turn.
Its progress would be no measure, as a snapshot can take minutes.

Reading that code showed a third fault, which no run has. With five voters, an answer from before the fence that arrived after it lowered the floor, so that the node could vote for a log which lacked a committed entry. Such an answer is now dropped.

**Cost.** None.

**Tests.** `TestASoundSpareIsSeatedBeforeADemotedOne` and `TestSparesThatDoNotAnswerAreTriedInTurn` (plan), `TestALeaderNamesTheMembersThatDoNotAnswer`, `TestAVoterThatStaysAMomentBehindRecovers` and `TestAnAnswerFromBeforeTheFenceDoesNotLowerTheFloor` (core).
