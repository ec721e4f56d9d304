# N59: an account's other events overtook its parked commits

**Found by** a model-run check of the attempt at [H3](bug-H3-strangers-delay-everyone.md), which caused it.

**How it showed.** A late commit closed a gap with 300 kB parked behind it. A deactivation that followed at once went out first, and the parked commit never did. A `#sync` that followed was dropped, and the next commit went out as a `#sync`.

**Cause.** Only commits can be parked, so nothing else could wait behind a release that took time.

**What failed on the way.** Such an event was made to wait at its host, by a new assignment. That led to N71 and N72.

**Fix.** The paced release was undone, and parked commits go out at once again. [H3](bug-H3-strangers-delay-everyone.md) has the reasons.

**Test.** `TestParkedCommitsAreOutBeforeAnythingCanOvertakeThem` (sequencer/state).
