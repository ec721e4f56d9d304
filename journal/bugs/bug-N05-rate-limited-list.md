# N05: a sweep never got past a host's rate limit

**Found by** a model-run check of the fix for [S2](bug-S2-repair-waits.md), which caused it.

A host served three pages of its list a minute. Each sweep gave up on the fourth after 30 s, and the next spent the quota on the first three again, so later accounts were never repaired.
A sweep now waits for as long as the host asks for a pause. Test: `TestASweepWaitsOutARateLimit`.
