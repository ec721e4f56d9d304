# G31: a copy of the prefix that was cut short was accepted, and its missing events were called lost

**Found by** a model-run check of the fix for [Q41](bug-Q35-back-on-the-old-bucket.md).

**How it showed.** The second pass of a change of buckets stopped after two objects. Health was `ok`, and consumers were told to skip 259 of 465 events.

**Cause.** `.level` sorts before the segments. That is right for a pass during which the relay uploads, and wrong for one that stops early.

**Fix.** The level is also written as `_level`, which sorts after them. A prefix without the newest archived segment must have both. Full sweeps remove its old versions.

To demand the newest segment alone would refuse the right bucket once that object is lost, or erased after a backup.

**What is left.** A copy in another order, which has both levels and lacks segments, looks just like a bucket that has lost them.

**Cost.** One more PUT for each segment, and one more GET for each node every 5 s.

**Tests.** `TestAPrefixIsOldOnlyWithoutBothTheLevelAndTheNewestSegment` (outside/archive) fails without the fix. `TestOldVersionsOfTheLevelArePurged`.

This was later [replaced](../histories-and-erasure.md).
