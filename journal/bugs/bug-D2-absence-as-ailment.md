# D2: a voter's absence counted as time for which it had been stuck

**Found by** a model-run reading of the fix for [S3](bug-S3-stuck-voters.md), which caused it.

**How it showed.** Only in a test. A voter that came back, and said with its first heartbeat that it was stuck or short of room, could lose its seat at once.

**Cause.** The time ran from its last sound heartbeat, before it went away.

**Fix.** A gap in its heartbeats is left out. The time before the gap still counts, so a voter that keeps restarting cannot hide.

**Cost.** None.

**Test.** `TestAVotersAbsenceIsNoAilment` (plan).
