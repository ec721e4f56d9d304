# chains/15: shorter pages of `/export` let an old host through

**Found by** a model-run check of commit chains.

**How it showed.** A directory that had served a page of 400 began to end pages at 100. After each burst of operations the fence opened with a move unread, and all 5 commits of old hosts were delivered.

**Cause.** A page that was shorter than the longest so far counted as the feed's end.

**Fix.** Only an answer with no news ends a round trip (`directory/end.go`). A busy feed has news in every answer, and would never end one. So after three such pages the relay asks beyond the end. An empty answer bounds what had been published by then, and the round trip ends once the feed has been read to that bound. Lengths only choose the next request.

Two things are still taken on trust. A page has room for two entries, since the first repeats our place. And in a feed with no seqs, a page of under ten repeats that ends at our place was not cut just there.

**Elsewhere.** The mirror's import had the same rule, and could end early. It now ends at an empty page, or at the follower's place. The search by time stops early at a short page, which only has more read.

**Cost.** A round trip with news takes at least two requests. The first 20 or so come out of the limit's burst, and then polls move apart. The table has the p99 of an event's wait within the public limit, over five minutes of virtual time, with operations at random moments and one seed:

| Operations a second | 0.2 | 1 | 3 | 10 | 50 | 200 |
|---|---|---|---|---|---|---|
| Directory 20 ms away | 0.9 s | 1.4 s | 1.6 s | 1.8 s | **7.5 s** | **5.4 s** |
| 100 ms away | 1.0 s | 1.6 s | **2.4 s** | **8.3 s** | **6.4 s** | **5.4 s** |
| Not chosen: a page of under ten is the end; 100 ms | 0.9 s | 0.9 s | 0.9 s | 1.5 s | 1.7 s | **5.5 s** |

So a busy, distant directory that limits requests now costs the promise of 2 s. The last row is the report's proposal. It is cheaper, but lets an old host through at a directory that ends pages before ten entries. Waiting for six spare requests before each round trip was tried too, and gave 6.3 s at 10 a second and 9.5 s at 50.

With `--plc-unlimited` the cost is one more round trip after news, and several where every answer has some.

**Tests.** `TestNoLengthOfAPageEndsARoundTrip` and `TestAnImportGoesOnThoughPagesGetShorter` fail without the fix. `TestABusyDirectoryEndsRoundTripsAndAnImportWithinItsLimit` gives the table's second row.

**A model-run test of the fix** stopped the feed for two minutes with a burst of 600 operations, and for three with a restart. The bound was twice the last page away, and was never lowered, so the round trip waited for the feed to grow so far. The relay now goes on asking beyond the end while its bound is far off. `TestABurstAtABusyDirectoryHoldsTheFenceOnlyBriefly` fails without that. The table's first two rows are from after it.

It also held the feed for up to 56 s where a third of the requests failed, since each failure forgot the bound. That now lasts until the feed goes back or another server is used, and each look that the feed has outrun makes the next longer. `TestFailedRequestsDoNotBeginABusyDirectorysRoundTripAgain` fails without that.

In that test every third request fails. The longest wait was all of its five minutes before, 182 s with the lasting bound alone, and 16 s with both. Its limit was first guessed at 15 s, and is 30.

The look ahead has since been [replaced](../ceilings-by-date.md), which has the present figures.
