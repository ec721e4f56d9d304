# edge/03: after a cut, a follower stays down until it can read the bucket

**Found by** a model-run check, in `finds-0.8/edge`.

**How it showed.** After a cut of 75 s, a follower with no reads left, or beside a bucket that was down, refused even new live consumers.

**Cause.** Its live call asked for its next event for ever, and that had moved to the bucket.

**Fix.** The live call goes on at the head if a segment fails or takes a second, or if the plan has no reads left (`getLive`).

**Not taken.** The report's trial leapt past every segment. What is leapt over counts as history, so with a sound bucket and a spent `--history` the consumers that had stayed would have lost their streams. The test's third part guards that.

**Test.** `TestAFollowerGoesLiveAgainWithoutTheBucket`. Both cases hold.
