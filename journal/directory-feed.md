# Following the directory

## The problem

Every batch waits for a round trip to the directory's change feed, so that round trip must be cheap, and must never pass while a
published change is still unread.

Figures are from `go test -bench . ./internal/directory`, three runs on one shared 32-core Xeon VM over loopback, with the fake directory in
the same process.

## The fence

| Option | Wait for one fence, with calls 5 ms apart |
|---|---|
| Poll `/export`, at most once in 20 ms | 15.1 to 15.4 ms |
| Ping on `/export/stream` | 0.28 to 0.44 ms |

Both are kept, since older directories have no stream. The directory's source shows that it replays a backlog asynchronously, so a pong can
overtake operations. Pings therefore count only after one poll that began once the stream was open, and once the stream has delivered all that
the polls have. A ping that goes unanswered for 400 ms, plus three polls' time, drops the stream. Polls take over at once, so a half-open
connection costs less than the second after which the relay declares an outage.

A page shorter than 1,000 is not taken as the last, because a mirror may end pages sooner. Only a page shorter than an earlier one is.

## Finding "now"

No call gives the newest seq, and a live stream says nothing until the next operation. So the client probes `/export` in growing strides and
then halves them: under 100 requests for 100 M operations. The same search by time finds our place again when the operator changes the
directory's URL, or the directory answers `FutureCursor`, since seqs then mean nothing.

A lookup made before that search ends could miss a change that the feed then skips, and the stale identity would last 30 days. Starting a minute
early would depend on two clocks. Lookups wait for the search instead.

## Speed

Lookups run at 27,000 to 39,000 a second. Mirroring reads eight pages at once and reaches 92,000 to 101,000 operations a second, with the
fake directory writing one page at a time. At that rate 15 M take under three minutes.
