# One window from hosts to consumers

## The problem

At ee316e5b a drain buried live consumers by 7 to 26 s, and the bad day failed at 11 s. Ten rules acted on the consumers' delay, each at its own threshold, and none bounded the total. Traces showed three causes.

1. A host that was behind replayed at its own pace, which nothing could cut. After a total outage that is every host: 6,000 commits/s came in so, and 160 through the [budget](governor.md).
2. The later a consumer was, the less it counted. It left the signal at 2.5 s on a minority of edges, and at 5 s on any.
3. Slow clients with a tenth of the bytes counted as the relay's delay.

A prototype of one window took the lag to 0.7 s, but two slow clients stretched its drain from 14 to 52 s.

**Roofline.** A drain ends after the backlog over what the slowest edge can carry beyond the live rate. A window cannot learn a capacity without a queue, and hears of that after about 250 ms.

## The design

`cluster/window` admits bulk while the unacknowledged bytes fit the way without a queue plus a depth, at the rate lately acknowledged. It lets them in evenly over a round trip. Assured bytes fill it too, and never wait.

| Decision | Why | What lost |
|---|---|---|
| An acknowledgement is an age: the consumers have all that got its seq before so long ago | ee316e5b sends and reads ages, so mixed clusters need no second path. Ages also survive a jump of the seq | Seqs, as in the prototype, need a field in each receipt, and ages beside them for a flood's shallow queue. Not built |
| Five classes share one ledger, and differ by a row: whose delay, and how deep | With one depth, any stranger's flood costs everyone that depth, where `floods` allows 250 ms. And a large healthy host would be late whenever one edge of nine is | One class, by argument |
| An edge divides each consumer's delay into the consumer's own and its own. Waits on the socket and an old cursor are the consumer's | A consumer that waits for the edge then counts however late it is, and no number of slow clients does | The median or a tenth of the bytes, which a crowd of strangers wins |
| A wait on sockets is the link's if all of several widest consumers have it and the kernel blames the network, or if no consumer at all is prompt | Nothing else tells a full link from slow clients | Counting as prompt only those that get 32 KB/s. A model-run check then held a drain for 40 s in place of 0.5 with one client that delayed its pongs, beside narrow ones |
| A host that has lost 10 s to the window keeps its pace | Otherwise an edge that cannot carry the live rate makes hosts' events expire unread | Regaining without an acknowledgement, which buries a relay with little headroom |
| A host whose events keep one age while it is read freely is live, whatever that age | A wrong clock is no backlog | |

Deleted: the budget, leeway, regaining, the room for polls, the cut of the flight's slack, the rule for swamped edges, and the governors of floods, entries and parked commits. Without tests, the files of this change gained about 1,070 lines and lost 960.

## In the model

`TestTheWindowsFillWhatAnyCrowdCanTakeAndKeepItsQueueShort` draws 24 crowds with reports that are 100 to 350 ms old. Each cell is the least share of the capacity that was used, and the longest queue. Each row adds to the one above.

| Design | Exact reports | Busy edges, 150 ms | The capacity falls by a third |
|---|---|---|---|
| Acknowledged only at each report | 96%, 260 ms | 62%, 158 ms | 96%, 401 ms |
| A report's interval added to the size | 96%, 328 ms | 70%, 313 ms | 97%, 461 ms |
| In its place, acknowledged evenly between reports; the mean rate, not the best, while there is a queue | 100%, 479 ms | 81%, 193 ms | 100%, 583 ms |
| 250 ms allowed for a report, not 200; rates over 500 ms; the pace leaves out the assured bytes (chosen) | 100%, 226 ms | 100%, 92 ms | 100%, 371 ms |

The last column is the price of a window: its queue grows by the factor by which the capacity falls. The governor had 290 ms there, at a target of 90, and the window has 242 at a depth of 100.

Tried and dropped: a cap on each step of 1.3 or 1.5 times, which only slowed the rise; a pace that ignores the delay, with 69% under busy edges; and a guess that adds to a flood's rate, with which a second flood delayed others by 0.8 s.

## Runs

Three runs each, alternating with ee316e5b, at c515da23 on a quiet machine of 32 cores. Three scenarios ran at once on separate cores, with frames of about 5.5 KB. The machine's host withheld 280 to 450 core-seconds in the first two old runs and the first new one. The new program also has the edges' spreading of herds, so the herd's gain is not the window's alone.

| | ee316e5b | New |
|---|---|---|
| `outage-herd`: consumers' lag at p99 | 41.8, 46.3, 6.3 s | 0.53, 0.52, 0.51 s |
| Until its hosts have caught up | 66.5, 54.9, 54.5 s | 49.9, 43.9, 45.6 s |
| `slow-clients`: until they have | 16.9, 14.9, 14.6 s | 6.2, 5.0, 4.8 s |
| `floods`: worst-10-s p99 | 178, 104, 102 ms | 77, 75, 81 ms |
| `bench` on 12 cores in all: commits/s | 53,900, 72,900, 78,600 | 63,100, 85,700, 82,800 |

In single runs `fairness` had 23 ms, and `surge` 106 ms at 55185680. `target` gave no verdict, since the simulator lost its worker. `bad-day`, `soak` and `strangers` were not run.

**`outage-paced` failed its one run:** hosts that had caught up had 2.04 s, and the consumers' lag was 1.1 s, in a drain of 17.8 s. In an earlier run ee316e5b had 1.2 s, 0.54 s and 17.4 s. The latest consumer's delay was discounted by 270 ms on top of a poll's burst. Under paced polls it no longer is, and that change has not been run on real processes.

## What went wrong on the way

- **With default flags the window stayed nearly shut after a restart**, and `outage-paced` took 64 s for 17. Before any leader is heard a report's age is the longest duration, and adding a poll to it overflowed. No model began so.
- An outage of the relay counted as ground lost to the window, so its end let 20 s of every host's events in as assured.
- One report of 190 ms ended the guess before any rate was measured, which cost the benchmark's drain over a second. Only a queue beyond the depth does so now.
- Paced polls come sooner for a while after a start. A window that was sized for their usual gap was then all queue, 2 s of it. It now goes by the measured trip.
- A simulator that is short of cores is a crowd of slow clients. With four cores for 260 consumers it fell two minutes behind, since the relay no longer waits for it.

## What is left

- The first step is a guess: 300 MB/s over the consumers. Eight consumers behind a link of 7 MB/s missed 2 s on virtual time.
- **A drain that fills both edges' links to the feed can miss 2 s.** With links of three times the live rate, on virtual time, hosts that had caught up missed it in 2 seeds of 10 with `--plc-unlimited`, and had 1.0 to 1.7 s in the others. Both misses had consumers moved to the other narrow edge. Under paced polls 2 seeds of 6 missed it, and the others had 1.6 to 1.9 s; one edge alone had 1.7 to 2.6 s. Three changes gained nothing there: scaling the rate down by a burst that outlasts its gap, a lower pace after a queue, and a bound on what waits for one poll. CI has only the cases with one narrow edge, and alone only with the flag.
- Behind a proxy the kernel cannot tell a full link. Beside a prompt narrow consumer, a backlog then ignores it. Two strangers on truly narrow links count as a full one, if the edge has no prompt wide consumer.
- A flood can still earn a rate with bytes that nobody wants (V37).
- Only a resync's parked commits pass the window. The others are a matter of order, so [H3](bugs/bug-H3-strangers-delay-everyone.md) stays open.

## The last runs

One run of each, in turn, on 18 cores of an otherwise almost idle machine. `outage-paced` **still fails** at 65d91deb: hosts that had caught up had 2.05 s, the consumers' lag was 1.1 s, and the drain took 26.6 s. ee316e5b failed too, for a lag of 2.3 s, but those hosts had 1.4 s and its drain took 39.1 s. So with default flags the window is the place to work next.

The case of H3 in which one host's large commits meet 61 consumers had 2.1 s, and 1.7 s at 188339d2. The cause was not traced.

[Drains and losses on starved machines](starved-drains.md) has the causes of these misses.
