# The loss of a zone on full links

The rig in `experiments/collapse` repeats on one machine the collapse that nine machines showed.

## Where the time goes, before

Main at 2ef2f0b6, which is 04992419 with the round's fixes of bugs. One run of each, side by side on 12 cores each, of a machine that ran little else and lacked no CPU time. Frames are 5.6 KB, and the generator's p99 lag was 3 ms.

The limit is the control, whose links are twice as wide: it shows what the election and the consumers' return cost when no byte waits.

| Phase | Control: p99 | Full links: p50; p99 | Links that are full | Nodes' cores busy |
|---|---|---|---|---|
| Nine nodes, 0 to 15 s | 0.9 s | 0.1 to 0.2 s; 3.5 s | The leader's, and both starved nodes' until they are demoted | 40 to 44% |
| A zone is away, 15 to 55 s | 0.4 s | 1.9 to 6.0 s; 68 s | Four to six of six | 22 to 27% |
| It is back, 55 to 85 s | 1.2 s | 11 to 16 s; until the caps end | All nine | 27 to 33% |

So the nodes wait for their links, and compute less as they fall behind. The last events are those of hosts that the load window holds behind a starved edge, whose feed ends 13 to 16 s late. The oldest event in no segment was 76 s old at the end, against 20 s.

KB for each commit, summed over both ends of all links:

| Purpose | Control: nine | Six | Return | Full links: nine | Six | Return |
|---|---|---|---|---|---|---|
| From hosts | 5.6 | 5.6 | 5.9 | 5.8 | 5.0 | 4.7 |
| To consumers | 15.8 | 15.7 | 16.1 | 16.2 | 12.8 | **7.1** |
| To stores | 17.1 | 17.0 | 17.1 | 17.5 | 16.1 | 15.2 |
| To edges | **51.3** | **25.5** | **45.1** | 50.8 | 19.2 | 24.9 |
| Repeats, races, late answers | 0 | 0 | 2.2 | 3.5 | 11.9 | **32.5** |
| Compressed forms | 7.8 | 5.9 | 7.2 | 5.1 | 0.8 | 0 |
| Segments | 0 | 8.6 | 17.2 | 0 | 9.6 | 3.8 |
| Copies | 0 | 6.9 | **33.9** | 0 | 4.6 | **23.1** |
| History | 0 | 0 | 0 | 0 | 0.2 | 13.3 |
| Snapshots | 0 | 3.1 | 0.2 | 0 | 0.1 | 0.5 |
| Raft, claims, other calls | 7.7 | 2.1 | 11.0 | 9.0 | 3.3 | 9.2 |
| On the wire | 108.4 | 92.4 | 159.8 | 111.6 | 86.5 | 135.6 |
| The capped links allow | 149 | 95 | 149 | 149 | 95 | 149 |

The columns are seconds 3 to 14, 30 to 50 and 57 to 65. Each of six survivors needs 15.4 KB, and a starved one has 11.7. The roofline is 8.1: hosts, consumers, two remote copies, Raft, and what the edges' consumers need.

## What was changed

Each entry has its changes' own gains.

| Change | Entry |
|---|---|
| An edge takes only the proofs that its consumers need | [only-the-proofs-wanted](only-the-proofs-wanted.md), [what-a-spare-holds](what-a-spare-holds.md) |
| Upkeep and history get what the feed leaves of a link | [what-the-feed-leaves](what-the-feed-leaves.md) |
| A node's share follows what it can carry | [shares](shares.md) |
| Time that the relay takes is not counted against a live host | [stalling-cores](stalling-cores.md) |

## Against 04992419

The two programs ran in turn on a machine of 32 cores (AMD EPYC) that ran nothing else, and lacked at most 1% of its time. Three rigs ran side by side: the unchanged one on 14 cores, and the others on nine each. The generator's p99 lag was at most 23 ms. No run broke any promise but P4.

| Worst-10-s p99 of the worst class | 04992419 | d4b0aff1 |
|---|---|---|
| The control | 0.8, 0.9, 0.8 s | |
| The rig | 73, 70, 63 s | **1.2, 1.3, 1.1 s** |
| Other nodes starved: seeds 2, 3 and 4 | | 1.4, 1.2, 1.2 s |
| `--duplex` | 66, 81, 73 s | 3.4, 2.5, 1.6 s |

| Upkeep, with the zone back at 55 s and the load's end at 85 | 04992419 | d4b0aff1 | With `--duplex` |
|---|---|---|---|
| The oldest event in no segment, at most | 59, 64, 78 s | 28, 27, 27 s | 66, 61, 58 s |
| At the load's end | 50, 65, 79 s | 15, 19, 26 s | **66, 61, 51 s** |
| Every file has all its copies from | Never | 67, 73, 59 s | **Never** |

So `--duplex` defers its upkeep beyond the load's end. In [longer runs](what-the-feed-leaves.md) it recovered after 88 to 139 s. In its first run here the p99 was over 2 s until 10 s after the cut, which misses the 5 s. And [on a shared machine](shares.md#what-each-step-gained) it collapsed once at f35f1412, with a starved leader.

## Where the time goes, after

The three runs of the rig above.

| Phase | The limit: the control's p99 | p99 | p50 of one sample of 5 s | Nodes' cores busy |
|---|---|---|---|---|
| Nine nodes, from 5 to 10 s | | 0.07 to 0.08 s | 0.03 s | 40 to 46% |
| A zone is away | 0.4 to 0.7 s | 0.7 to 0.9 s | 0.06 to 0.08 s | 27 to 29% |
| It is back | 0.3 to 0.6 s | 0.2 to 0.6 s | 0.06 to 0.07 s | 39 to 44% |

The slowest events are those of the cut itself: the verdict on the zone, and the consumers' return. The worst class is within twice the control's. Between the faults the cores mostly idle, and the fullest sound link carries 24 to 33 of its 36 MB/s.

| KB a commit, the median run of each | Nine | Six | Return |
|---|---|---|---|
| From hosts, and to consumers | 21.4 | 21.3 | 21.9 |
| To stores | 17.1 | 17.0 | 17.1 |
| To edges | 11.5 | 6.7 | 9.5 |
| Repeats, races, late answers | 0 | 0 | 0.2 |
| Compressed forms | 7.4 | 3.3 | 0 |
| Segments | 0 | 8.4 | 13.7 |
| Copies | 0 | 5.3 | 35.2 |
| History | 0 | 0 | 1.6 |
| Snapshots | 0 | 1.3 | 2.1 |
| Raft, claims, other calls | 9.0 | 2.1 | 7.0 |
| On the wire | 69.8 | 67.4 | 114.1 |

A survivor needs **10.8, 11.4 and 11.2 KB,** against 15.4 before and a roofline of 8.1. So two runs of three miss the 11. In those two, edges lent each other compressed forms, which they stop only while some node is full. The rest above the roofline is upkeep.

## Where cores are short

`target` has no capped links, and a consumer of the whole feed on every edge. It ran in turn with 04992419 on a machine of 32 cores. *Withheld* is the cores' wait for the machine's host, as a share of that and their work.

| | 04992419 | f35f1412 |
|---|---|---|
| Withheld | 14, 13, 20% | 16, 0, 16% |
| Worst 10 s: all | 1.4, 1.7, 6.3 s | 1.3, 1.6, 2.5 s |
| The worst class, or small hosts | 1.9, 2.3, 7.7 s | 1.8, 1.9, 2.9 s |
| CPU a commit | 2.05, 2.00, 2.06 ms | 1.92, 1.74, 2.08 ms |

No share fell in these. Before the changes, four runs of 3e0c8341 had 1.2, 1.8, 3.1 and 88 s, with 0, 3, 14 and 24% withheld: [stalling cores](stalling-cores.md) are a second way into the collapse.

`loss-at-peak` and `edge-overload` ran side by side on 20 and 12 cores, with no time withheld. The generator's p99 lag was at most 24 ms. All these runs failed P4 alone.

| Worst 10 s | 04992419 | d4b0aff1 | Must |
|---|---|---|---|
| `loss-at-peak`: all hosts | 1.2, 1.2, 1.2 s | 1.0, **2.2**, 0.9 s | 2 s |
| Its small hosts | 3.2, 3.9, 3.9 s | **3.7, 5.1, 5.0 s** | 2.5 s |
| `edge-overload`: the worst class | 8.2, 6.0, 7.6 s | **4.1, 5.5, 6.3 s** | 4 s |

**The small hosts are worse in each pair.** At 2169c4c8 they had 3.5 and 3.3 s, on another machine. The first suspect is 1284e2b6, which gives the new leader fewer [dials](shares.md#a-takeovers-dials) and so the other survivor more. `edge-overload` is held by [its edges' writes](oldest-first.md#the-bar-on-plain-messages).

At 2169c4c8, one run of `outage-herd` was clean, with 0.97 s for hosts that had caught up. At d48a18d6, one of `restart-storm` was clean beside other runs, with 0.97 s too. Of the thirteen `strangers`, each on four cores with its simulator, nine were clean. The other four missed their 250 ms, with 0.38 to 0.53 s when run again, and 04992419 had 0.43 to 0.51 s beside them.

`bad-day` ran once, at b0c81976, with under 1% withheld. **It failed P4:** small hosts had 2.5 s and the worst class 2.0, around the loss of the leader's disk. An [earlier run of 0.8](eighth-release-runs.md#the-bad-day), on another machine, had 1.3 s. It drained 11,300 commits/s after the kill, and lost nothing. Whether that is a regression is not known.

[Nine real machines](three-failures.md#the-target) still miss 2 s, in every run.
