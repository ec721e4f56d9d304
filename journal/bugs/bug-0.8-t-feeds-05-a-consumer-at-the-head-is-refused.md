# t-feeds/05: a consumer that has every event is refused for history

**Found by** a model-run check of the feeds (`t-feeds`).

**How it showed.** The newest seq got 429 until midnight, after a `#sync`, or on a follower after a jump.

**Cause.** The cursor was compared with a floor, and seqs that are no messages of its feed lay between.

**Fix.** A cursor is judged by [the first message beyond it](../what-is-live.md).

**Test.** `TestAConsumerThatHasEveryEventResumesHoweverLongTheFeedHasStood` has both of the check's cases with ten times their wait, and inclusive cursors.

## A wait of one more day

The same check saw, on virtual time, that a client which obeyed `Retry-After` was told just after midnight to wait a day. The node still had yesterday's figures, and counted the wait by its clock. The wait now ends with the figures' day, so that client is told 1 s. `TestAClientThatObeysRetryAfterIsServedAtMidnight` shows it. It asks for service within 5 s of midnight, where the check asked for it at the first try: dropping the figures by a node's own clock would give a fast clock a second quota.
