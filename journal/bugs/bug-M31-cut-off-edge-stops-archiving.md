# M31: an edge that could not reach the bucket, and any store's restart, stopped all uploads

**Found by** a model-run check of the fix for [N82](bug-N82-compared-with-itself.md).

**How it showed.** The stores filled and the feed stopped, though all three could read and write the bucket.

**Cause.** A node states its last stamp through failed looks. Each store writes a new one when it starts, so the two differed for as long as the fault lasted.

**Fix.** Such a stamp counts only once nodes that could look have differed for 15 s, which is longer than a look can hang. It then upholds that difference.

**What was not used.** Comparing it with the stamps of the past proves nothing, since a copy of the prefix has one of those too.

**Cost.** If as many stores as sync a batch are on a copy of the prefix, and all other nodes stop reaching the bucket within 15 s of that or of an election, those stores upload to the copy.

**Tests.** `TestAnEdgeThatCannotReachTheBucketStopsNoUpload` (test/regress/stores), and `TestTheStampOfANodeThatCannotLookOnlyUpholdsALastingDifference` (sequencer/upkeep). The case holds.
