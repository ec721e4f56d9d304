# What is left of a commit's cost

## The problem

After [the last round](cost-of-a-commit.md), three nodes took 0.65 of 83d8e9e's CPU time for a goal of half, and nine took 1.65 times that for a goal of 1.4. On [the target's machines](target.md) the largest parts were compressing, system calls and rewriting.

The machine had no counter of instructions, and a load average of 40 to 110. So each step is judged by its share of a `perf` profile, in which verifying stayed at 7 to 8%. The runs had 4 cores, 3,200 to 3,500 commits/s and frames of 5.6 KB, and all missed 150 ms.

| Run | `nine-nodes`, changed to |
|---|---|
| Crowd | Three nodes, 2,000 hosts, 100,000 accounts |
| Hosts | Three nodes, one consumer |
| Nine | 2,000 hosts, 100,000 accounts, 36 consumers |

**Earlier profiles had 4,000 hosts, and so hid what grows with their number.** With 28,000 and one consumer, three nodes used 2.1 cores. About a quarter of that was first sweeps, an eighth the collector, and a tenth walks over all hosts in each second.

## Compressing cannot be made cheaper for the same bytes

The guess was that building Huffman codes for each message was waste. `experiments/liveforms` tries the library's settings, and an encoder of our own that builds one code for a block. These are medians of three runs on the 150 recorded frames.

| Messages | Way | µs | Bytes |
|---|---|---:|---:|
| Frames, deflated | **Level 2** | 55 | 3,646 |
| | Level 1 | 63 | 3,688 |
| | Stateless | 46 | 3,967 |
| | Huffman codes alone | 25 | 5,141 |
| | One code for the block | 55 | 3,711 |
| Records, deflated | **Level 1** | 9.0 | 213 |
| | One code for the block | 4.1 | 300 |
| Records, each deflated alone | **Level 1** | 8.8 | 359 |
| | Huffman codes alone | 5.7 | 405 |
| | One code for the block | 4.8 | 426 |
| Records, zstd | **Fastest** | 7.6 | 370 |
| | With no codes for literals | 1.9 | 482 |
| Records, zstd with the dictionary | **Fastest** | 11.1 | 284 |
| | With no codes for literals | 4.4 | 336 |

- Each message must end its deflate block, and so repeats the code's header. That of a shared code is longer. Frames gained no time at all, though our encoder is plain Go and was not tuned.
- Each saving on records is 3 to 7 µs once, for 46 to 112 bytes to every consumer. At $0.04 for a core's hour and $0.09 for a GB, one consumer's bytes cost over 50 times the CPU that is saved. The settings in bold stay.
- Making the forms once for the cluster would save two zones about 25 µs each, and send each at least 1 KB. At $0.02 for a GB between zones that costs about 70 times as much, so it was not built. The same holds for [a zone's own copy of a segment](zones.md).
- Deflating only the collections that somebody wants was not built. A large crowd wants them all.

## What was changed

Percent of the relay's CPU time. A cell gives every run.

| Change | Part | Run | Before | After |
|---|---|---|---:|---:|
| Repair looks at thousands of connected hosts in turns, and allocates nothing for a look | Its scan | Hosts | 4.2 | 1.0 |
| A page of a host's list is decoded in one pass | `ListRepos` | Hosts | 2.3 | 1.5 |
| A block is measured, and then built in place | Building live blocks | Crowd | 3.0 | 2.5, 2.4 |
| | | Nine | 2.4 | 2.0, 2.1 |
| The next frame is prefetched while a record is written | Finding records | Crowd | 0.6 | 0.4, 0.4 |
| | | Nine | 1.2 | 1.1, 1.1 |
| A message between nodes is read into memory that is not cleared | Receiving | Crowd | 2.6 | 2.5, 2.3 |
| | | Nine | 5.5 | 5.2, 5.7 |
| A segment's memory, and that of its pages, is used again | Rewriting | Crowd | 6.5 | 5.8, 6.5 |

- **The last two show no clear gain here.** Without clearing, the copy that follows probably meets the cold memory instead. Fresh pages are cheap on this machine. They are not on the target's.
- The turns have a price. A node with 2,000 hosts or more sees a reset or an outage of one up to 4 s later. A host that is down is still looked at every second, and a check that waits for a stream looks for itself.
- **Five turns were one too many,** as a model-run review found. A host's place in a scan varies, so two looks could be 5.9 s apart, and `OutdatedCursor` can show for only 5 s, until ingest replaces the connection. With scripted streams that show it for just that long, 3% of 20,000 hosts missed their early sweep, and none of 1,999. There are now at most four turns, and none is missed. The table's figure is for five.
- A store holds one segment's memory for 15 s after it has built one.

The target was profiled before, on two nodes, and at 54dffd40 on nine others. That commit has other changes too, and the machines differ.

| Percent | Before | After |
|---|---:|---:|
| Copying into and clearing a segment's memory and its pages | 2.4 | 0.4 |
| Finding records | 2.2 | 1.2 |
| Building live blocks | 5.0 | 4.2 |
| Receiving | 3.5 | 3.2 |

## Against 83d8e9e

The whole scenario on three nodes of 6 cores ran alternately, on a quiet machine of 32 AMD EPYC cores without AVX-512 IFMA. Frames averaged 5.6 KB. **There was time for only two runs each,** and nine nodes were not timed.

| | 83d8e9e | a63d3592 |
|---|---|---|
| CPU a commit, µs | 1,631, 1,396 | 914, 730 |
| Worst-10-s p99, ms | **368**, 74 | 91, 80 |
| Peak memory of a node, MB | 2,486, 2,501 | 2,601, 2,473 |
| Generator's lag at p99, ms | 6.5, 3.5 | 3.8, 2.8 |
| Withheld, % | **31**, 0.2 | 1.8, 0.1 |
| Checker | Failed on latency alone, clean | Both clean |

Beside the one undisturbed old run, that is 0.52 and 0.65. **Half is not shown,** and the runs differ by more than these changes gain: about 3%, by their shares.
The new commit also verifies more cheaply, and lets garbage take spare memory. That is probably why its peak is 600 MB above [the release's](release-figures.md).

## What is left

No part is both large and avoidable. These are percent, before the changes.

| Crowd | | Nine | | Hosts | |
|---|---:|---|---:|---|---:|
| Compressing, two thirds of it for five consumers of deflated frames | 17 | The scheduler and its monitor | 14 | The collector | 12 |
| Encrypting and writing to consumers | 15 | Receiving from other nodes | 10 | Reading accounts' rows, mostly for first sweeps | 8 |
| Verifying | 8 | Verifying | 8 | Ingest's rounds and pings | 3 |
| Rewriting | 6 | JSON, on every edge | 4 | The leader's seven walks over the hosts | 3 |
