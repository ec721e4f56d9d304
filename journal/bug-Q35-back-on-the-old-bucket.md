# Q35: a relay that started on its old bucket again called sound events lost, and uploaded there

**Found by** a model-run check of the fix for [N11](bug-N11-node-on-a-copy-of-the-prefix.md).

**How it showed.** After a change of buckets, a lone node or all three were restarted with the old address. Health was `ok`, 191 of 345 events were called lost, and new segments went to the retired bucket.

**Cause.** The stamp only compared nodes with each other.

**Fix.** Stamps rise, and the state keeps the highest that an upload has met. A prefix with a lower one, and without the newest archived segment, is refused as unreadable. A store writes its stamp only after that check, so it waits for a leader first. If the newer bucket is lost for good, the warning gives the marker with which to go on.

Either sign alone would refuse the right bucket: two stores' stamps can land out of order, and the newest object can be lost, or be erased after a backup.

**Cost.** One more GET before an event in the bucket is called lost.

**Tests.** `TestARelayThatIsBackOnItsOldBucketUploadsNothingAndCallsNothingLost` (test/regress/stores), and `TestAPrefixIsOldOnlyWithoutBothTheStampAndTheNewestSegment` (outside/archive).
