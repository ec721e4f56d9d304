# G14: a voter that took no connections kept its seat

**Found by** a model-run check of the core.

**How it showed.** A firewall closed one follower's cluster port. It got no entries, and kept its seat beside a sound spare, so the leader's loss stopped the feed.

**Cause.** Its own heartbeats arrived, so it was neither lost nor stuck. The leader watched only the answers of learners.

**Fix.** It watches those of all members. A voter that is up, and has not answered for 5 s and `--repair-after`, ails like one that is stuck.

**Cost.** A voter that only its leader cannot call loses its seat too, if there is a spare.

**Tests.** `TestASpareTakesTheSeatOfAVoterWhosePortIsClosed` (whole nodes) and `TestASpareTakesTheSeatOfAVoterThatDoesNotAnswerItsLeader` (plan).
