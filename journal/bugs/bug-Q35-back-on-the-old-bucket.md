# Q35, Q41: a relay on an old copy of its bucket called sound events lost, and uploaded there

**Found by** a model-run check of the fix for [N11](bug-N11-node-on-a-copy-of-the-prefix.md), and another of the first fix for this.

**How it showed.** After a change of buckets, a lone node or all three were restarted with the old address. Health was `ok`, 191 of 345 events were called lost, and new segments went to the retired bucket.

**Cause.** The stamp only compared nodes with each other.

**Fix.** Each upload raises a number in `CLUSTER/.level`, and the state keeps the highest. A prefix with a lower one, and without the newest archived segment, is refused as unreadable. If the newer bucket is lost for good, the warning gives the marker with which to go on.

Either sign alone would refuse the right bucket: two stores' writes can cross, and the newest object can be lost, or be erased after a backup.

**What failed.** The first fix let the stamp rise in its place. That changes only when a store starts, so a copy that was made while the relay ran passed (Q41). A stamp for each upload would make the nodes differ all the time.

**What is left.** A copy that has the level and lacks earlier objects looks just like a bucket that has lost them.

**Cost.** One more PUT for each segment, and one more GET for each node every 5 s. A store first looks at the bucket once it has a leader.

**Tests.** `TestARelayOnAnOldCopyOfItsBucketUploadsNothingAndCallsNothingLost` (test/regress/stores), and `TestAPrefixIsOldOnlyWithoutBothTheLevelAndTheNewestSegment` (outside/archive).
