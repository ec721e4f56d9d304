# The roofline of a commit under a crowd

All figures are from 24 cores of a 32-core EPYC VM with AVX-512 IFMA, under TLS. The other 8 cores ran other work, at load averages of up to 83, and the same code then took up to 40% more CPU.
"Before" is 38d7658. Frames average 5.6 KB in `records-crowd` and 4.9 KB in `drain-crowd`.

## The problem

The goals were 600 µs a commit in `records-crowd`, and a drain at twice the rate of a2066bc, or 400 µs. **The first is missed, and so is twice the rate.** A drain took 255 µs on a quiet machine.

## The primitives

`experiments/roofline` on the recorded frames, with warm caches, and the benchmarks `Frame` and `Segment`. Each is the best of several rounds.

| Primitive | µs |
|---|---|
| Parsing and verifying a commit | 20 |
| MinLZ of a frame; undoing it | 3.5; 0.5 |
| A record's JSON | 1.0 |
| Its deflate with context, deflate alone, and zstd | 4.4, 4.0, 3.7 |
| AES-GCM of 16 KiB; copying that from cache, and from memory | 2.5; 0.1, 0.6 |
| A write and a read on loopback that wake nobody: 200 bytes, 48 KiB | 6.7, 8.6 |
| An append and a sync: 8 KiB, 170 KiB | 52, 105 |
| Writing an event into a segment, and reading it back | 20, 6.4 |

## The floor and the profile

A commit goes to the 301 consumers as 84 KB, and three edges each render it in four forms. At 6,000/s a batch has 40 commits, and consumers get two writes for each commit. A socket call counts as half a pair.
The floor is arithmetic for this design, in µs for all three nodes. The profiles are `perf` on the relay's 12 cores, kernel included: 6 s of steady load, and 4 s of a drain, scaled to the 11.3 cores that 44,500 commits/s took.

| Part | Floor at 6,000/s | Profile | Floor in a drain | Profile |
|---|---|---|---|---|
| Reading hosts, parsing and verifying | 24 | 86 | 21 | 40 |
| Packing and unpacking payloads | 5 | 23 | 5 | 18 |
| Calls between nodes | 6 | 57 | 3 | 16 |
| Extents and the Raft log, to disk | 13 | 35 | 4 | 12 |
| The sequencer and Pebble | Not timed | 95 | Not timed | 13 |
| JSON | 3 | 13 | 3 | 12 |
| Compression | 36 | 66 | 36 | 61 |
| Choosing, encrypting and writing for consumers | 22 | 85 | 16 | 53 |
| Rewriting and copying segments | 27 | 66 | Comes later | 4 |
| Pings, reports and sweeps of 28,000 hosts | | 27 | | 0 |
| The Go scheduler and its monitor | | 79 | | 15 |
| The collector, kept renderings and the rest | | 48 | | 11 |
| **Sum** | **136** | **680** | **88** | **255** |

So the steady load is five times its floor, and a drain three times. No row has more than a fifth of the first gap. At 6,000/s a commit makes 24 system calls and 8 context switches.
A whole run of `records-crowd` gives 900 µs or more, since it also has a kill and 10,000 more dials.

## What was tried

Each option was switched on and off in one running cluster. Total CPU could not tell them apart: the quartiles of 20 to 30 turns of 0.3 s lay about 20% apart. So the first three were also judged by their own part of four profiles of 3 s each.

| Option | Its own gain | Kept |
|---|---|---|
| Records at deflate level 1, whose table is 128 KB and not 512 | Deflate took 46 to 57 µs against 59 to 67, or a fifth less beside zstd in the same profile. Records stay at 209 and 350 bytes. With warm caches the levels cost the same, which is why `renderings.md` saw no gain | Yes. Frames stay at level 2, where they are 1% smaller and cheaper |
| Idle sockets are not looked at until 3 ms before the next batch | Readers took 33 to 37 µs against 42 to 54, and the monitor 3 less. The first receipt's p50 was 20.2 to 23.0 ms against 19.4 to 21.2 | No: 2%, for a tie between the poller and the batches |
| Consumers' pauses end together | None | No |
| Idle sockets every 4 ms | Medians of 628 against 653 µs, and 662 against 714, for 2 ms more latency | No |
| Socket calls that the scheduler is not told of | 795 against 653, and 685 against 714: noise | No |
| 1 ms of timer slack for the runtime's monitor | 1.4 to 1.9 fewer switches, and 718 against 653, then 691 against 714: noise | No |
| Only posts are deflated alone; no rounds of the hosts | Neither showed in total CPU | No |

Whole runs of `records-crowd`, all clean, do not show the one change that was kept: 898, 965 and 964 µs before, and 986, 946 and 1,024 after.
Those after also write TLS records through a `bufio.Writer`, which was not timed apart, and have the other commits up to 1560f40.

One guess was wrong. `perf` on the processes put 12% in context switches and 6% in the monitor, but on the cores the monitor has 1%. Following a process makes each switch dearer.

## The drain was measuring the simulator

`drain-crowd` sat at about 13,500 commits/s with the budget at its floor, the relay's cores half idle, and exactly the 40 zstd consumers late.
The simulator shares decompressed messages in a table, which lasted under a second in a drain. Consumers that slipped further each decoded alone, behind one decoder's lock. The relay slowed down for them, as it should.

| Simulator | Relay | Best 10 s, commits/s | The drain ended by | Worst-10-s p99 |
|---|---|---|---|---|
| As it was | Before | 18,500 | Not within 120 s | 2.6 s, failed |
| No lock | Before | 44,500 on a quiet machine; 31,400 | 95, 105 s | 0.3 s; 2.3 s, failed |
| | After | 33,100, 27,400, 28,400 | 100 s, not within 120, 105 | 2.4, 13.4, 2.5 s, all failed |
| | a2066bc | 32,600, 32,600, 28,000 | 110, 115, 115 s | 2.4, 3.1, 2.4 s, all failed |
| No lock, and eight times the table for small messages | After | 34,100, 33,300 | 100, 100 s | 1.0, 0.5 s |
| | a2066bc | 27,500 | 115 s | 1.9 s |

The first good run suggested that the lock was all of it. It was not: on a busy machine, slipped consumers then took all 12 of the simulator's cores, and its own progress lines came up to 5 s apart.
The last three runs had a quieter machine too, so the table's part in them is not proven. The simulator still fills its cores at the peak, and its process took 2.3 GB.
Hosts come back from 65 s on as their back-offs end, which limits both programs until about 80 s.

## So was the spike in `forty-late`

One run each, with laggards that join after 60 s and are up to that far behind. These are the p99s of the 5 s before and after.

| The forty laggards | Live consumers | First receipt | Cores while they catch up |
|---|---|---|---|
| In the simulator's process | 37 to 72 ms | 16 to 34 ms | The simulator 13.5 of 14, and each edge 1.5 of 3 |
| On four cores of their own, reading without decoding | 43 to 38 ms | 20 to 19 ms | Each edge 2.9 of 3 |

The second kind were done in under 2 s, so a long replay at full speed is not shown.

## What is left

By the table, these are the largest single steps. None was built.

- Compress once for the cluster: up to 50 µs, and a fifth of a drain.
- Fewer hand-offs for a batch: the scheduler and the calls between nodes are 136 µs at 6,000/s, and 31 in a drain.
- Pebble's flushes and compactions, 36 µs.
- Hash in lanes while rewriting, about 10 µs.

With 300,000 accounts and the same largest host of 27,000, one run of `records-crowd` failed P4: from 27 s on the first receipt's p99 rose steadily to 2.7 s, with idle cores and small hosts at 50 ms.
That fits one host's limit under 300 consumers (`hostFanOut` in `ingest/flow`), but it was not traced.
