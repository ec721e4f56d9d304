# Q45: on a full bucket, a copy expired the window of an original whose retention had been raised

**Found by** a model-run check of the fix for Q36.

**How it showed.** The bucket refused every PUT. A copy of the folder from before the retention was raised started, and after 5 minutes deleted all 244 of the original's events. Both were `ok`.

**Cause.** Without the lease a store deletes what its own state has expired. It cannot know of another's longer retention, and the original could not write the lease back.

**Fix.** A history that has held the lease, finds it gone for 16 s and cannot write it, deletes the stamp. A store that cannot write the lease takes a missing stamp for a rival. So both warn, and delete nothing until the bucket takes writes again and an hour has passed. The stamp is then written anew.

**What is left.** An original that has itself restarted since the bucket became full holds no lease, and is not found. Never deleting without the lease would leave a full bucket full after every restart.

**Cost.** A full bucket that a copy has used, or whose lease was deleted by hand, gets no room back by itself.

**Test.** `TestHistoriesFindEachOtherOnABucketThatHasBecomeFull` (outside/archive).

This fix and its tests have been replaced by [a stricter rule](bug-G32-no-lease-no-deletion.md).
