# Q37: the drain of a healthy store never ended, because an idle writer's spare extent named it

**Found by** a model-run soak of the stores, with no fault. The code was that of afaf386.

**Cause.** A writer asks for another spare only if the good stores differ from those at its last request. The leader knew of a new store before the writer did, and the drain took the list back to just what it had been. Open extents are not moved.

**Fix.** A spare that names a store which takes no writes is always replaced, after a second.

**Cost.** None.

**Test.** `TestAnIdleWriterLeavesADrainedStoreThatTheLeaderKnewOfFirst` (extent/placement).
