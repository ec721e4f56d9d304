# One load control

## The problem
Eleven mechanisms decided whether a frame was read, and none bounded the total. A healthy host with 3 MB/s of large frames was paced on an idle relay, a flood of 28 KB records passed every limit, and in an overload live events became "late" and got the worst service.

## Options

| Option | Outcome |
|---|---|
| The leader sets one rate for all events, and divides it by demand | The plan. Not built. Its signal is 300 ms old, in which a flood fills any queue. A pause looks like overload just when speed is wanted, and a new leader must learn the rate again |
| Each node keeps a window that its receipts clock, and a budget that follows what the leader hears of consumers and room | Chosen. Nothing is divided, and an election resets nothing |
| Consumers can cut the total down to its recent average | Not built. After a restart there is no average, so slow clients could make hosts overrun their replay windows |
| Consumers can cut only what a host sends beyond its own pace, by its own clock and up to 1 MiB/s | Chosen. It needs no history |
| Readers queue for a turn | Not built. A reader is out of the queue while it reads, so the quickest takes the room. Frames queue instead, up to 512 KiB for each host |
| A quota on all of a host's stored bytes, weighted by accounts | Not built. It stops an endless flood, but an upgrade would throttle large hosts for hours. The [old quota](disk-shares.md) stays |

## What was wrong on the way
The first four showed in the seeded model (`role/ingest/flow`), and the others only in real runs.

| Finding | Change |
|---|---|
| A budget that grows 10% in each step swung between 84% of the links and a delay of 300 ms | It grows by 3% near a rate that was lately too much: 96% or more, at 210 ms |
| One slow round raised the window's base for as long as an overload lasted: 350 ms for healthy hosts | A window that stays full is probed with 1 MiB, at most every 10 s |
| The first items after a change of the window meet the old queue, so it doubled twice | They are not timed |
| A wait of a few milliseconds for a refund made a host "throttled" | It takes 100 ms in a second |
| Small hosts waited 8.7 s in an overload. One whose last event had been backlog needed budget for its next, and the first lane to wait took all of that | A young event is at its host's own pace, and the lane that empties the budget ends its turn: 1.1 s |
| After an overload the budget crept up from 1 MB/s for ten seconds, beside 25 MB/s of live traffic | Changes are a share of the whole flow. This is shown only in the model |
| With the median alone, all zstd consumers, a ninth of the crowd, slipped 6.5 s | The 90th percentile counts for an eighth: 3.9 s. The edges saw 0.9 s of that, so the rest probably lay in the sockets of a simulator that was short of cores |

Reusing a batch's payload would save 11% of a node's garbage. It was not built: the node's own store keeps the same bytes for the edges, so it needs a count of references across three roles.

## Figures
One run each, on a busy machine with 14 cores for relay and simulator, at various commits of this change.

| Scenario | Result |
|---|---|
| 28,000 hosts and 151 consumers on three nodes of 2 cores, offered 15,000 and then 23,000 commits/s | 13,800 and 16,200 delivered. Small hosts' worst 10 s p99 was 1.1 s, with no election or verdict |
| `floods` | Worst 10 s p99 of 204 ms |
| `drain` | 402 ms, at 8,000 to 10,000 commits/s |
| `drain-crowd` with three nodes of 3 cores, 176 consumers and 40 s away | 27,400 commits/s in the first 15 s, and nearly done after 20 s. a2066bc made 22,400, fell to 10,000, and was not done after 30 s. Both failed P4 for the zstd consumers, at 3.9 and 7.1 s |

The hosts of `drain-crowd` come back over about 15 s, as their back-offs end, so a short outage understates both programs.

## Details that left the manual

Hosts take turns, weighted by their accounts, and one under its share goes first. New events count a sixteenth as much as a backlog. A host that waits is `throttled`, and `driftwood explain HOST` gives the cause:

Consumers slow a host only while events queue for them, and only if it catches up or floods: that is, sends over 1 MiB/s and its accounts' share of another 32, or of twice what the network has lately sent. It then goes as fast as every edge can serve, and as the live consumers with nine tenths of the bytes can read. One slow client holds nothing back, nor do any that have lost 5 s while others keep up, or 2.5 s on a minority of the edges. On each node, sending live events gets the cores first, then verifying new ones, dials, upkeep and replays.

## The count of mechanisms
A model-made review of a2066bc numbered 124 loops, pacers, bounds, hedges, patiences, demotions and placement rules. The goal was 80. At 73255b2 there are **120** by the same definitions: 21 are gone, 103 remain and 17 are new. If the rules inside the mover, the queue, the ratekeeper and the work gate count as one each, there are 106.

This count is model-made too. The sequencer, the stores and the cluster's packages were read as code, and the rest by their constants and comments. A row remains if any rule still takes its signal and acts on the same thing, however it was rebuilt. Small rules that the first count passed over are left out.

| Area, and its rows | Remain | Gone |
|---|---|---|
| Liveness, 1-12 | 11: down verdict, the leader's own stall, nobody heard, start grace, heartbeat cadence, cut-off, election timer, two hand-overs, hurried successor, bad clock | 2 settling |
| Demotion, 13-25 | 9: debt, three probes, busy excuse, minority, rest, trust ramp, hand-over | 17 late receipts, 18 late feed, 20 unrest, 23 test load |
| Placement, 26-36 | 9: a lost node's hosts, even by load, even by number, socket fit, four for copies, voter seats | 29 learnt capacity, 30 backlog sharing |
| Intake, 37-63 | 22: 37 as the budget, 38 as a host's own pace, 40 as the window, 42, 44-46, 48, 49 as the size of a turn, 51-63 | 39 credit patience, 41 live budget, 43 large frames, 47 eviction penalty (now in the dial's back-off), 50 waste |
| Stores, 64-86 | 19: 64-68, 70, 72-79, 81, 83-86 | 69 bulk pacer, 71 rewrite yield, 80 scarce drafts, 82 sealing order records |
| Edge, 87-106 | 15: 87, 91, 92, 94-97, 99-106 | 88 history budget, 89 laggards' floor, 90 no deflate under strain, 93 door, 98 growing ring |
| Repair, directory and API, 107-124 | All 18. The export rate, 108, was deleted and came back for large exports | |

| New | Where |
|---|---|
| The work gate; rests after bulk calls; a clock that doubts leaps | `system/work`, `system/wait`, `system/clock` |
| The fair queue; one host's part of the budget; the first backlog's wait for consumers | `ingest/flow` |
| Knocking at a silent node's port; one download for an account whose host moves | `sequencer` |
| Early rewriting and sealing when room is short; sizes of extents and segments by the workspace | `sequencer/upkeep`, `sequencer/plan` |
| No archiving until every node can read it; no upload of a segment that is gone | `sequencer/upkeep` |
| The cache's queues; the room and rate of its files; its patience with a slow disk; the search for a loss's end | `edge/cache`, `edge/kept`, `edge/assemble` |
| The wait for a record that a commit lacks | `repair` |

The guess of 80 was wrong from the start: the review itself kept 71 rows, and took 40 more to vanish into six parts. Most of those 40 moved into a part and kept their own signal and constants.
