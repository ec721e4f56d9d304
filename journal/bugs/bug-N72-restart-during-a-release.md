# N72: a restart during a release dropped parked commits

**Found by** a model-run check of the attempt at [H3](bug-H3-strangers-delay-everyone.md), which caused it.

**How it showed.** A node was stopped while 60 large commits were going out. The host's `#sync` came first after the start, and 39 of them never did.

**Cause.** An account whose extent awaited its stores' word after the jump left the list, so nothing held the `#sync` back.

**Fix.** The paced release was undone, and parked commits go out at once again. [H3](bug-H3-strangers-delay-everyone.md) has the reasons.

**Test.** `TestParkedCommitsAreOutBeforeAnythingCanOvertakeThem` (sequencer/state).
