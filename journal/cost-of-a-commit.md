# The cost of a commit on three, nine and eighteen nodes

## The problem

After [one beat](one-beat.md), three nodes took 825 µs a commit and nine 1,546. The goals are half of 83d8e9e's on three, 1.4 times that on nine, and a worst p99 of 150 ms on three, nine and eighteen.
All runs here are `nine-nodes` cut to 4,000 hosts, 300,000 accounts and under half a minute, unless they say otherwise: 6,000 commits/s, frames of 5.6 KB, 300 consumers, 18 cores. First sweeps fall into them, and hardly any rewriting.

## The budget

µs a commit in 5 s of `perf`, kernel included, one run each on a shared machine. "Before" is 9c14d0a9. "After" also has that day's work on ingest, sweeps and consumers.
The floors are arithmetic from the [primitives](roofline.md), with warm caches.

| Part | Three: floor | Before | After | Nine: floor | Before | After |
|---|---:|---:|---:|---:|---:|---:|
| Reading, verifying and packing | 28 | 111 | 88 | 28 | 192 | 91 |
| Stores | 13 | 44 | 20 | 25 | 116 | 45 |
| Sequencer, Raft and Pebble | Not timed | 90 | 89 | Not timed | 285 | 128 |
| Assembling and JSON | 5 | 33 | 29 | 11 | 90 | 55 |
| Compressing | Not timed | 81 | 70 | Not timed | 102 | 74 |
| Writing to consumers | 22 | 181 | 107 | 22 | 238 | 122 |
| Calls between nodes, and the rest | 6 | 96 | 70 | 25 | 352 | 183 |
| Scheduler and collector | Not timed | 84 | 48 | Not timed | 184 | 80 |
| **All** | | **720** | **521** | | **1,559** | **778** |

No row dominates. Nine nodes sent about 11,000 messages a second, by a count on paper, and each meets cold caches: the same JSON takes 1 µs warm, and 4 to 5 on each edge. So the lever is the number of messages and wake-ups.

## Telling small gains apart

Whole runs differ by a fifth. So each option was switched at random every second in one running cluster (`experiments/scheduling`), and each second's CPU time and latency were regressed on the switches.
Runs had 52 to 111 seconds; those on three and eighteen nodes had half the hosts and accounts. Standard errors are 11 µs and 3 to 6 ms, and twice that on eighteen.

| Option | Nodes | CPU, µs | Each second's p99, ms | Kept |
|---|---|---:|---:|---|
| A beat of 40 ms | 3 | −100 of 707 | **+20**, and +12 at p50 | Yes, when busy |
| | 9 | −118 of 1,208 | +6 | |
| 60 ms in place of 40 | 18 | −42 of 1,366 | +6 | No |
| 1 ms of timer slack for the runtime's monitor | 9 | −54 | +2 | Yes, up to two cores |
| And for all other threads | 9 | −36 | +1 | Likewise |
| Both | 3 | −13 | 0 | No |
| `SCHED_BATCH` | 3, 9, 18 | −34, −106, −81 | +6, +23, +37 | No |
| The same, but not for the monitor | 9 | −57 | 0 | No: only its place in `/proc` names that thread |
| Socket calls that the scheduler is not told of | 9, 9, 18 | −21, +10, +39 | +5, +1, +2 | No |
| Handing the core over before a sync | 3, 9, 18 | +16, 0, +52 | −2, −12, +3 | No |
| And then no spare threads | 3, 9, 18 | −7, −37, −122 | −1, +3, −6 | No: it needs the runtime's private functions. Without them the p50 was 0.5 s |
| Three more spare threads | 9 | +14 | +1 | No |

**The longer beat is a trade: it buys CPU with latency.** `beat.Tempo` takes it from 3,000 events a second, and only if a batch has its receipt within 30 ms, or the leader has four nodes or more for each core. An idle relay, and large machines on slow links, keep 20 ms.
A thread cannot give another slack without a privilege, so `serve` sets its own and executes itself again. That adds 0.1 s to a small machine's start.

Two clusters of three nodes were also run side by side, and then with their cores swapped:

| Option | With | Without |
|---|---|---|
| Huge pages for the heap | 557, 600 µs | 568, 592 µs |
| [Own frames](own-frames.md), against gRPC | 559, 571 µs | 563, 613 µs |

Two single runs had suggested a tenth for huge pages. That was the machine.

## Changes of structure

Their CPU was not timed apart. Messages are counted on paper, for nine nodes at 50 beats.

| Change | Its own effect |
|---|---|
| One call brings all compressed forms of a block | 2,850 messages a second become 1,200 |
| Forms are asked for as a block arrives. A maker is passed over after three late answers in a row, not one, and patience grows to 150 ms while all are slow | On separate machines with round trips of 10 to 20 ms, edges had been compressing 60 to 100% of the blocks themselves. A hung maker can now cost a few blocks 150 ms, not 50 |
| Stores send records to the roots while those are being ordered (`extent/tail.go`) | 1,800 messages become 900, and one round trip leaves the path. On virtual time, nine nodes' p50 went from 18.8 to 16.8 ms. An edge holds up to 24 MiB for it |
| The leader polls the directory in each busy beat, needed or not | A batch that took a beat to store finds its fence passed. On separate machines the mean wait stayed at 8 to 10 ms, so no gain is shown |
| Periodic jobs share their wake-ups (`wait.Tick`) | With the slack, nine idle nodes and 300 consumers went from 1.18 cores to 0.80. Their p99 was 24 and 25 ms |
| A child gets packed blocks only if its link is thin, and otherwise frames without proofs as they are | Packing on eighteen nodes went from 99 µs to none, and sending from 51 to 62. Such a child takes about three times the bytes, under a quarter of the whole feed |
| A crowded leader stores no other writer's extents | About 7 of its 161 µs on eighteen nodes |

- Reading a beat's records with one call to each store was built first. Sending ahead takes as few messages and no round trip, so it replaced that.
- The packing was first blamed on races between parents. Most was for the eight edges that had only consumers of records.
- A cheaper deflate was not built. By estimate it would save 40 µs and send 5 to 14% more bytes, which cost far more than that.
- `TestWithinThePublicLimit…` had passed by one poll in 180, and a shift of phases failed it. A node's return no longer hurries the polls, which gives 1.49 a second for a limit of 1.67.

## Results

d9adda54 against 83d8e9e, alternately, with 25 s of load, on a machine of 32 cores that ran nothing else. Its host withheld 3 to 4% of the CPU time, and 11% in the first old run.

| | CPU a commit, µs | Worst-10-s p99, ms |
|---|---|---|
| Three nodes, 83d8e9e | 1,396, 1,188, 1,185 | 193, 70, 70 |
| Three | 788, 704, 770 | 92, 89, 90 |
| Nine | 1,369, 1,129 | 196, 135 |
| Eighteen | 1,638 | 682 |

**The goals are missed.** Three nodes take 0.65 of the old CPU, and nine take 1.5 to 1.8 times that. Nine kept 150 ms in one run of two, and eighteen did not. The checker found nothing but those latencies.
Both CPU figures are still far above twice the floor.

Against 9c14d0a9, in single runs on the shared machine: three nodes went from 724 to 581 µs, and their worst p99 from 49 to 83 ms. Nine went from 1,546 to 1,004 µs, and from 148 to 128 ms.

The whole `nine-nodes` was not run. Two runs of 115 s with the switches, which reach rewriting, had worst p99s of 285 and 650 ms. Those were not traced.

## What is left

- On eighteen nodes the leader's one core is the fullest, at 77%. It still serves consumers and takes its turn at rewriting. Each `current` call, such as a store's plan or a sweep's page, costs it a round of Raft's heartbeats.
- Heartbeats and link probes are now a third of all messages.
- Every edge still receives the frames and makes the JSON, about 100 µs on nine nodes. Sending records down the tree would save that only where no consumer takes frames.
- All records are deflated alone even if only posts are wanted, about 12 µs for each zone.
- An account that ingest has not seen lately costs its batch a round trip to the leader.
- The fence's poll should begin just after the beat, while the batches are being stored, and not when one arrives.

## The whole scenario

`nine-nodes` unchanged, at 6b8f11d5, three times on a quiet machine without AVX-512 whose host withheld 1 to 5%: 1,602, 1,581 and 1,403 µs a commit, and worst p99s of **323, 237 and 216 ms**. Nothing else was violated. So the shortened copy flatters both figures.
