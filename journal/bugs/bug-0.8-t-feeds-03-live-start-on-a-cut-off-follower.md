# t-feeds/03: a consumer that starts live on a cut-off follower is ended for history

**Found by** a model-run check of the feeds (`t-feeds`).

**How it showed.** It got `QuotaExceeded` when the link returned, though it had no cursor.

**Cause.** It began at the follower's old head, and what was live went by the present time.

**Fix.** Everything above the head at admission is [live](../what-is-live.md).

**Test.** `TestAConsumerThatStartsLiveOnACutOffFollowerNeedsNoHistory` is the check's case, with ten times its cut.
