# Render once, and keep it

All figures are from a 32-core EPYC VM whose other cores were busy (load average 20 to 30), with frames of 5.5 KB.

## The problem

A live consumer shared each rendering. One that had left the ring decoded, rendered and compressed every event again, alone: 9 to 22 µs for a record,
and 79 µs for a deflated frame. So slipping made a consumer dearer just when its edge was short. Five mechanisms worked around that: a ring that grew,
a budget for history, a floor under that budget, no deflate under strain, and a slow drain. Each redaction also emptied every cache.

## Where to keep it

`experiments/segmentrecords` times both ways on the same 10,000 simulated frames. These are µs of CPU for each event and reader before the socket, in three runs, with the bytes in memory:

| Form | Segments carry deflated records | Each edge has files | Bytes in a file |
|---|---|---|---|
| Records, deflated | 0.7 to 1.1 | 0.04 | 276 |
| Records | 4.1 to 4.5 | 0.08 to 0.15 | 646 |
| Records, each deflated alone | 11 to 13 | 0.05 to 0.07 | 440 |
| Records, zstd | 11 to 12 | 0.05 to 0.07 | 455 |
| Paid once | 10 µs on a store, and 8.2% more room for 72 hours | Nothing, if the form was live on that edge | |

Segments would give a new edge its history at once. But they make only one form a copy, every replay crosses a store's link, the newest half minute is not in them,
and the JSON would become a lasting format, just as a second version of it arrived. The files won. Their price is that the first reader of a stretch that an edge never rendered pays as before.

## The design

- There is one cache, with a shelf for each form. A form is made from the one before it (frames, records, compressed), and found in memory, then in a file, or else made. The live feed only appends frames to it.
- Memory has three queues: the newest events, what a replay has yet to read, and what it has passed. The largest gives way.
- The files are unlinked as soon as they are made. So they need no version, no clean-up and no place in a backup, and a dead edge keeps nothing that is redacted meanwhile. A restart loses them.
  The index and the checksums stay in memory. An expired event can stay in a file until its neighbours expire, but is never sent.
- They take at most a quarter of the free room above 4 GiB, counting their own as free, so they shrink as a store grows and are gone before its reserve is touched. Each page is handed to the disk at once,
  lest writeback come in bursts that hold up a store's syncs. Live plain frames are not kept: at 32 MB/s they cost the disk more than reading them again costs.
- A reader holds its page through a weak pointer. One that reads reuses the buffer, and one that stalls loses it at the next collection. That needed no reference counts.
- A block is void if a redaction that it does not show names one of its shard keys. A commit with no records has an empty entry for that purpose. Edges wipe such pages and then report a count, which "erased" waits for.
- The stores and the bucket each have their own room for blocks on their way, so a hung bucket holds up only its readers.

## Results

One consumer under TLS, from files whose pages had left the page cache, with the reader's one copy included (`-bench FromFiles -benchtime 300000x`, one run):

| Records | Deflated | zstd | Posts only, for each event passed | Deflated frames |
|---|---|---|---|---|
| 1.5 µs | 0.63 µs | 0.69 µs | 0.25 µs | 6.6 µs |

Half of `forty-late`, with one edge of 3 cores, 130 live consumers and 20 that join up to 60 s behind:

| | Before, one run | After, two runs |
|---|---|---|
| Live p99 before they join | 54 to 81 ms | 37 to 56 ms |
| In the 5 s in which they join | 169 ms | 159 and 150 ms |
| In the 10 s after that | 79 to 82 ms | 38 to 44 ms |
| The slowest, of deflated frames | 19,900 events/s, and behind at the end | 40,800 and 35,000 events/s |
| The edge's memory when they join | from 670 to 1,770 MB | from 800 to 880 MB (second run) |

The 18 laggards of records reached the head within 4.3 s. The spike while they do is the simulator's: its eight cores had no idle time, while the edge used about half of its three,
and its median consumer's delay stayed under 6 ms. Six hours are 130 million events, or 82 s of one core for deflated records; a consumer that takes 60,000 a second needs 40 minutes.

## What it cost, and wrong guesses

- A first replay is slower on a small machine, since replays leave one core to live work. On 3 cores, deflated frames went from 58,000-65,000 to 39,000-42,000 events/s, and plain frames from segments from about 180,000 to 76,000-114,000.
- The guess was that the cache could take the room of the ring's growth, up to 1 GiB, and hold events for 10 s. That only tripled the heap, since the files serve as well. It is 384 MiB and 4 s.
- Reading ahead first put all its jobs in the work gate's queue, where every other replay's writes would wait behind them. Now only as many run as there are cores.

## Two second paths that went

| | With it | Without | Why it went |
|---|---|---|---|
| The index of wanted DIDs and its waker, for 1,000 filters of 10,000 | 0.24 to 0.27 cores, 268 MiB | 0.48 to 0.54 cores, 159 MiB | A sieve in each filter does the job in 200 fewer lines, and a few dozen filters cost next to nothing |
| The broadcast by `sendfile`, for 300 consumers of 1,000 events/s | 0.20 to 0.22 CPU-s/GB | 0.30 to 0.31 | It took 300 lines, and served only the whole feed, uncompressed and without TLS. The target is under TLS, and mostly records |

An edge that serves hundreds of whole feeds behind a proxy pays for the second. `journal/edge.md` has the design, should that come to matter.

## Closing consumers

An edge that had lost the leader for a second closed everyone, so one slow leader emptied every edge at once. It now asks up to four other edges how far they are. It leaves its consumers alone, for up to 10 s,
if most answer and none is ahead. Hearing from just one would not do: two edges can be cut off together. With three nodes and three pauses of the leader, of 1 to 1.5 s, no edge closed anyone.

An overloaded edge closed its whole surplus, which swamped the next edge, so other edges had a door and it had a back-off. Closing one consumer every 100 ms, and none that came during the overload, needs neither.
