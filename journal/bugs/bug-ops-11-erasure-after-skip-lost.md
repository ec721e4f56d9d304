# ops/11: after a restore and `skip-lost`, an erasure waited for the same seqs

**Found by** a model-run check of the operator's tools. The backup's oldest segments had expired in the bucket.

The cause, the fix and the test are those of [store/05](bug-store-05-given-up-and-lost-again.md).
