# feeds/01: a filter applies late, and events are skipped

**Found by** a model-run check of the feeds.

**How it showed.** After 20 quick updates of a filter of 9,900 DIDs, 9 of 20 posts never came, with no error.

**Cause.** A client is read at 256 KiB/s, and its stream went on under the old filter meanwhile. Nothing acknowledges an update.

**Fix.** The stream is held from the header of a data frame, or from any wait for the rate, until the socket has nothing unread (`socket/unread.go`, `stream/hold.go`). Holding only for one message would let events pass between two that are queued. After a wait that the relay caused, the peer gets 500 ms more to send what it had queued. A refused update keeps the hold, or a write that is under way could pass the old filter and move the cursor. A hold of 30 s ends the stream with `UpdateTooSlow`. The census counts a hold as a wait for the peer, so that a stranger cannot make the edge look slow. The same mistake was in the wait for the inbox (feeds/02), and behind a flood of pings.

**Test.** `internal/role/edge/updates_test.go`. Three of its tests of the hold failed on the old code, and the one for `UpdateTooSlow` never ended.

**Cost.** A client that always sends above the rate now gets an error, where it fell ever further behind.

**Its check** found a new bug in the fix. The 500 ms began again with each frame, so after one burst a client that pinged every 300 ms stayed held, and got the error. They now count from the last wait alone (`TestAStreamGoesOnAfterABurstThoughItsConsumerKeepsSending`).
