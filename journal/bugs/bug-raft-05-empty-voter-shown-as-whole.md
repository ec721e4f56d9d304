# raft/05: the status showed a voter with no state as sound

**Found by** a model-run check of the consensus.

**How it showed.** While a voter with a new disk fetched its snapshot, the status showed three voters and no condition. The operator went on to the next, and the feed stopped for 17 s.

**Cause.** The leader knew which voters it could not count on, but gave that only to the zones' survey.

**Fix.** Such a voter has the condition `catching up`, unless another explains it. The manual now says to wait for voters with no condition.

**Cost.** A leader that has handed over shows it for its five seconds of rest.

**Test.** `TestTheStatusShowsAVoterThatHasNoStateYet` (regress/leader).
