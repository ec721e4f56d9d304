# edge/02: with `--replay`, a consumer cannot resume without the bucket

**Found by** a model-run check, in `finds-0.8/edge`.

**How it showed.** A cursor of 0.1 s got 503 while the bucket was down or the follower cut off, and 429 once the day's reads were spent.

**Cause.** Every cursor began with a search for the oldest time that the plan allows.

**Fix.** There is no such search. A cursor is judged by the first message beyond it: see [what is live](../what-is-live.md).

**Tests.** `TestAResumeNeedsNoBucketThoughItsPlanReachesThere`, `TestACutOffFollowerReplaysItsOwnCopiesWithinAPlansReach`. The three cases hold.
