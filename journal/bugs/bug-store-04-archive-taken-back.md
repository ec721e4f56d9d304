# store/04: no erasure ended after `--archive` was tried and taken back

**Found by** a model-run check of the stores. It waited for a sweep that no store could do.

**Cause.** One request set the leader's flag `inUse`, and nothing cleared it.

**Fix.** It is derived from each member store's last request, and from the archived segments. `FilesKnown` read the same flag, and is mended with it.

**Test.** `TestAnErasureEndsAfterABucketWasTriedAndTakenBack` (regress/stores).
