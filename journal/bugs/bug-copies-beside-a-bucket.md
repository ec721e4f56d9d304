# The copies of the folders did not lead back to the fifth release beside a bucket

**Found by** a model-run check of the operator's tools.

**How it showed.** A lone node of 83d8e9e with a bucket was copied and upgraded, and one account was redacted. With the copy put back, 152 of its 164 events were lost, in 2 runs of 2. The way back to 1879d136 held.

**Cause.** By reading: the erasure replaces archived segments by ones of a newer format, and the step said to copy only the folders.

**Fix.** The step now copies the bucket's prefix too. No test runs that step, and the case was not run again with it.

The same step said that a node which starts beside a release before the sixth exits. Two voters that start together beside 33520e3 or fc6871e take each other for an upgraded cluster (`refuseOldPeers`), and wait with 503 and the reason in their logs. Nothing is lost, so the step now says that.
