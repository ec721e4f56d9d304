# store/08: an object that the bucket lists and cannot read was never lost

**Found by** a model-run check of the stores. SeaweedFS cut each read of a rotten object short. Replays and erasures stood there, and `skip-lost` refused.

**Cause.** Only absence and wrong bytes counted as a loss. A server that checks its own data gives neither.

**Fix.** A reader whose range fails twice, between two good reads of the marker, tells the leader. After 10 s of that the segment shows as `Lost`. It may be a part of the server that will return, so nothing follows until `skip-lost`. The segment is then written again, without the blocks that still fail. This needs version 7.

**Left.** The row shows only while something tries to read the object, and for 45 s more. Files of kept records are not covered.

**Cost.** While reads fail, up to three more requests a second from each node.

**Test.** `TestOnlyAnOperatorGivesUpAnObjectThatTheBucketCannotRead` (regress/stores).
