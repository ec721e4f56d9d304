# A backlog slipped past its budget during a lookup

**Found by** a test that failed now and then, on 1879d136 too.

**How it showed.** `TestABacklogWaitsForConsumersAndLiveEventsDoNot` failed about 1 run in 40. With consumers a minute behind and a budget of 1 MB/s, all 9 MB of a backlog were read in a moment.

**Cause.** An event that waited for its account's identity gave its bytes back to the budget, and was charged again only once it was stored. So the host was read as fast as it could send, up to its share of the waiting buffer.

A first guess was wrong: that the governor kept a rate from before any leader had answered. With that ruled out, 5 of 235 runs still failed. A trace of the bytes that were read showed the cause.

**Fix.** What the budget has paid for stays paid while it waits.

**Elsewhere.** Events at a host's own pace are charged to its own bucket, which gives nothing back.

**Tests.** `TestABacklogDoesNotSlipPastItsBudgetDuringALookup` fails without the fix, with seven frames read. It and the old test now also bound the frames by the time. That bound was first written one frame too low, since it left out the budget's burst.

**Cost.** A backlog's event that waits, and is then refused, has used budget that others could have had.
