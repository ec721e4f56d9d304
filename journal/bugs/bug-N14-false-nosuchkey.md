# N14: false `NoSuchKey` answers told a consumer to skip the archived window

**Found by** a model-run check of the leads, on afaf386.

**How it showed.** The bucket denied every segment for one second, and a consumer was told that 299 of 300 events were lost.

**Cause.** One answer counted as proof.

**Fix.** An object is absent only if a listing lacks it too, and the marker can then still be read. That must hold in both looks of [W4](bug-W4-false-losses.md). The second look alone would only have outwaited the case.

**Cost.** Two more requests for each read of an object that is gone.

**Tests.** `TestABucketThatDeniesWhatItListsHasLostNothing` (test/regress/stores) and `TestABucketThatDeniesEverythingHasNotLostASegment` (outside/archive).
