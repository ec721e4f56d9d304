# Q33: a lease that could not be read ended all deleting in the bucket, in silence

**Found by** a model-run check of the fix for [K3](bug-K3-lease.md), which caused it.

**How it showed.** Keys that were restricted by name lacked `driftwood.lease`. Nothing expired, and an erasure never ended. Health was `ok`.

**Cause.** The error of a look at the lease was dropped, and a sweep that had to leave objects only asked to be run again.

**Fix.** Such a sweep now reports that error, so health warns and the status shows it. If the keys are denied, a redaction fails with the reason. The upgrade steps name the lease.

Deleting anyway after five minutes was not used: a store that cannot read the lease sees no rival.

**Cost.** None.

**Test.** `TestAnErasureFailsWithTheReasonIfTheLeaseIsDenied` (test/regress/stores).
