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

### What it costs a commit

`scenarios/fence.yaml`, three runs alternating with three under `--directory-lag 1s`; the table is in `first-release-runs.md`. On loopback the cost is lost in the noise, at under 1 ms.
At a round trip of 100 ms the median rises by 155 ms and the p99 by about 200: the leader makes one trip at a time, so a batch waits out the one under way and then its own.
Overlapping trips would save half a trip at the median, for more pings to the directory; that was not built. So the default fits a p99 of 100 ms only within
about 35 ms of the directory. It stays the default, since the lag lets an old host through.

### A slow leader is not a cut-off one

The leader used to hand over whenever a trip took 500 ms and another voter's probe was quicker. With 222 moves a second on a busy machine, that happened twice in 2 s.
The cause was found by reading. Only eight entries of changes could be on their way through the log, so a slow log blocked the feed, and the pongs behind it. A probe applies nothing, so it won, and the
next leader was no better. Worse, after a second that would count as an outage, which opens the fence.

Now 8,192 changes may be on their way, waiting for the log is never an outage, and the leader hands over only if it has heard nothing at all for 500 ms, and still nothing 125 ms after the probe.

## Where to start

No call gives the seq at a time, and a live stream says nothing until the next operation. So the client probes `/export` in growing strides and
then halves them: under 100 requests for 100 M operations. That search finds our place at the first start, when the operator changes the
directory's URL, and when the directory answers `FutureCursor`. Each time it goes an hour back.

The first start used to seek the feed's end, with lookups waiting for that, so as not to compare two clocks. That was wrong twice, as the table
below shows. Now the first leader commits a cursor of "an hour before now" ahead of any lookup's answer, and lookups wait for nothing.
The price is an hour of operations read once, and a clock that is less than an hour ahead of the directory's.

## A cached lookup against the feed

A cache in front of the directory can answer a lookup with the identity from before a change that the feed has already brought. Nothing corrects that
for 30 days, unless the true host speaks. One case was known. Reading the code found five more, and each failed a test in `identities_test.go`:

| The change | Why the lookup won |
|---|---|
| was to an unknown account, and the leader changed | Only the old leader's memory had it |
| was to an unknown account, which was then looked up, and the leader changed | The stored identity did not say that it came from the feed |
| was to an unknown account, and 65,536 others followed | The leader's memory had evicted it |
| came just before an outage of the feed | Lookups were trusted in an outage |
| came just before the first start | The feed began after it |
| came after a first lookup, while the feed had never answered | The feed began at its end once it did |

| Option for the first three | Outcome |
|---|---|
| Store every DID that the feed names | Not built. Anyone could grow the state for good |
| Each new leader applies the last minute again | Not built. An account with two changes would move back and forth, and lose its parked commits |
| Each new leader reads the last minute into memory | Not built. Lookups would wait for that after every election, and the memory has no bound |
| A table of all changes, by minute of log time, dropped by range | Chosen. It covers known accounts too, and needs no wall clock |

Only the leader reads that table, so replicas that applied an entry under an older program still agree on all else. In an outage, a lookup that differs from the table
may be older or newer, so it counts as no answer and events wait. A cache that is over a minute stale still wins.

The first version of the table dropped the time that each account's row had held for the same purpose. An independent check then moved accounts 3 s before an upgrade, with lookups 15 s stale,
and all 60 commits of the old hosts were relayed. That field is no longer written, but it is still read.

## Details that left the manual

| Case | Consumers get |
|---|---|
| Every earlier commit was relayed | The next commit |
| A commit was on its way, or the relay was down | A `#sync` in its place |
| The old host goes on writing | Nothing of it |
| The account returns to a former host | Its new commits, once that host's head confirms them, and none from its absence |
| The new host signs the same head again | A `#sync` at the same rev |
| The new host writes before the move | Those commits after the move, if they came just before it or the host's head confirms them |
| The new host has not activated the account | Nothing for an hour, and then the host's status |
| A document without a usable host and key | Nothing, until it is mended |
| A tombstone | An `#account` with the status `deleted` |

A published change takes effect even if no host announces it, since every event waits for proof that the relay has all earlier changes. That is a poll of `/export` that began after the event arrived, or an operation on `/export/stream` that the directory's own clock dates after it. Polls are 800 ms apart, to keep within the public directory's limit, or 20 ms with `--plc-unlimited`.

## Speed

Lookups run at 27,000 to 39,000 a second. Mirroring reads eight pages at once and reaches 92,000 to 101,000 operations a second, with the
fake directory writing one page at a time. At that rate 15 M take under three minutes.
