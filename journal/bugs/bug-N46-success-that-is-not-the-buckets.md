# N46: a 200 from something that was not the bucket counted as an upload

**Found by** a model-run check of the stores' fixes. It is in afaf386 too.

**How it showed.** A gateway served a maintenance page with status 200 for 3 s at a time. The stores dropped their copies, and up to 210 of 657 events were gone for good.

**Cause.** Nothing was read back from a bucket that had once refused a wrong checksum.

**Fix.** The last 4 KiB of each upload are read back. The same page would have passed for an empty listing or a finished delete, and so ended an erasure, so such an answer is an error: see [N81 and N83](bug-N81-what-a-buckets-answer-is.md).

An `ETag` in the answer would have been cheaper, but web servers send one too.

**Cost.** One more GET for each segment.

**Test.** `TestASuccessThatIsNotTheBucketsCountsForNothing` (outside/archive). `TestAnUploadIsReadBackOnlyFromABucketThatTakesDamage` now counts the reads of a whole file.
