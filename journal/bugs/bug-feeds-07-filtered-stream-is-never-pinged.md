# feeds/07: a stream with few messages is never pinged

**Found by** a model-run check of the feeds.

**How it showed.** In 70 s a quiet filter got six `progress` messages and no ping.

**Cause.** The timer counted from the last write of any kind.

**Fix.** It pings at each interval.

**Test.** `TestAStreamWithFewMessagesIsPinged`.

**Cost.** Two bytes every 20 s.
