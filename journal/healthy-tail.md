# The p99 with no fault

## The problem

The goal is 150 ms in the worst 10 s. [Nine real machines](target.md) had windows of 300 to 500 ms, `nine-nodes` had 162 to 323, and [10,000 narrow consumers](parked-consumers.md) missed their 100 in some runs. Nobody had traced those windows.

## Where the slowest deliveries wait

The patch in `experiments/stages` stamps twelve stages of each event, and notes every collection and rewriting.
Runs are `nine-nodes` cut to 600,000 accounts and 32 s, with rewriting from 10 s on and frames of 5.6 KB, on a quiet machine of 32 cores. These are the worst run's means, in ms:

| Stage | All | The slowest 2% |
|---|---:|---:|
| Until the beat takes it | 21 | 28 |
| Identity, verifying and packing | 6 | 27 |
| Storing and submitting | 7 | 24 |
| The fence | 0 | 1 |
| Waiting for the other nodes' batches, or the next beat | 5 | 18 |
| Raft and applying | 9 | 27 |
| To its edge | 4 | 20 |
| Rendering and writing | 10 | 40 |
| Met a collection at its reader, the leader, its edge | 3, 8, 2% | 29, 20, 19% |
| Met a rewriting at its reader, its edge | 5, 5% | 15, 10% |

No stage dominates, and the fence is innocent, so its poll was left as it is. Each node marked every 2.5 s, for 40 to 120 ms, on all its cores. An event passes up to seven nodes.

## Fewer collections

Nearly all garbage is large buffers without pointers, so a mark costs the same however much there is. A cluster's node now lets as much gather as makes marks add 0.1 ms to the mean event, up to half of its heap and 1.75 GiB (`memory/collector.go`).

| Three alternating runs | Worst-10-s p99, ms | CPU a commit, µs | Largest node, MB |
|---|---|---|---|
| Before | 242, 128, 122 | 1,466, 1,201, 1,208 | 1,316, 1,196, 1,195 |
| Marking for 1/300 of the time, with the same bounds | 162, 86, 90 | 1,460, 1,141, 1,123 | 2,314, 2,303, 2,322 |

That first rule took memory wherever it could. A lone node had 1,193 MB in `fairness`, whose limit is 1,000, and swung by 1 GB in `refetch` at a p99 of 35 ms. So the room now goes by the square of a mark's length, shrinks slowly, and is for clusters only.
It also timed a mark by all the collector's CPU time. On eight cores few idle threads join in, so by a profile that gave a third of the true length. It now goes by the dedicated workers.

The final rule was timed only on `crowds/narrow`, cut to 400,000 accounts and 28 s, on the quiet machine. **It gained nothing there, and one run was worse.**

| Three alternating runs at 08f26bcb | Worst 10 s of the worst class, ms | The edge's collections | Largest node, MB |
|---|---|---|---|
| Without it | 72, 70, 80 | 9, 9, 8 | 883, 909, 934 |
| With it | 92, 70, **147** | 1, 1, 2 | 2,183, 2,147, 2,150 |

The narrow crowd's tail is in its edge's writes, with their pause of 40 ms: 74 of 85 ms. So the collector was a wrong guess for its misses. In the worse run one collection held the edge's blocks back, for a reason that was not found.
`restart-storm` stayed clean, with 2,250 MB of its 2,500.

## On nine real machines

These are readings of the target's runs at 20,000 commits/s, before their cut. In the later two, at 54dffd40, each batch logged its stages.

**The window of 500 ms was the control of load.** For 4 s the machines' host withheld CPU time, and the budgets then fell from 12 MB/s to their floor of 1.
The first guess was rewriting, which had begun 10 s before. But on the quieter of two sampled nodes, events took 33 to 50 ms to their receipts while it rewrote, and as long while it did not.

**One starved machine makes the p99.** Its host withheld 1.2 and 2.7 of its 8 cores on average, and under 0.4 of any other's. With the short beat it had 85 and 93% of the slowest 3% of batches.
Its batches took 104 and 139 ms on average, and the others' 46 to 90. That is far below what [counts as a slow reader](slow-readers.md), so it kept its ninth of the hosts.

**The long beat came and went,** since events reach their receipts in about the 30 ms that allow it. It was in force for 11 and 18 of 38 seconds.

| Two runs, by their seconds | Beat of 20 ms | Of 40 ms |
|---|---|---|
| The consumers' p50, ms | 51, 56 | 77, 75 |
| From a commit's time to its receipt, for the one that each batch logged: p99 without the starved node | 116, 131 | 158, 145 |
| With it | 188, 216 | 167, 196 |
| Cores in use, of 72 | 33.1, 33.8 | 32.0, 30.0 |

The seconds were not drawn at random: the beat is short just when some node is slow. So the table flatters the long beat's latency, and its CPU time too.
A beat's own cost is the same at any rate, so from 12,000 events a second the beat now stays short, unless the leader is crowded. That was not run on such machines again.

## Freeing large files

While ext4 with `discard` frees a file, every sync on the disk waits. Stores remove extents of 128 MiB all day, a voter its replaced ranges and a snapshot's links, and an edge its kept files, which can have gigabytes.
`volume.Remove` unlinks a file, and then cuts 8 MiB from it at a time, with as long a rest. It does so only if the file has no other name, and a lease shows that nobody else has it open.

| `experiments/freeing`, three times on a shared disk | At once | In steps |
|---|---|---|
| The slowest sync, ms | 79, 82, 60 | 13, 28, 41 |
| The median sync, ms | 21, 5.6, 5.5 | 2.2, 2.5, 1.7 |
| To free 1.5 GiB, s | 0.5 to 0.7 | 1.5 to 1.7 |

So room comes back at about 1 GB/s, a third of the former rate. Its effect on a relay's p99 was not timed.

## A voter that catches up

**The [stalls of 1.3 and 1.6 s](three-sizes.md#a-voter-that-catches-up) were not reproduced.** A copy with 4 M accounts and 4,000 commits/s, on four cores, moved 364 MB in 2.5 s. The p99 of those 5 s was 59 ms, and 64 to 146 in the others.

- Removing the source's links delays syncs by tens of ms, as above, and is now spread out. It cannot make the generator late, which was 1.27 s behind then.
- The simulator's own collections come every 30 to 50 s and grow with the accounts that have written. After a million commits they took 0.9 to 1.4 s on two cores of its own, and up to 5.4 s on busy ones.
  Their rhythm and length fit the stalls. But with its own cores the generator was at most 53 ms late, so that is a guess.
  Under a crowd of 2,500 on the same two cores, the generator was up to 323 ms late, in the second of a mark of 0.95 s.

## What is left

- Move hosts and consumers off a node that is only twice as slow as its peers. On machines that others share, nothing else gives 150 ms.
- A batch that misses its entry waits a whole beat: 18 of the slowest deliveries' ms above. With the long beat it could have an entry of its own.
- Time the final rule on `nine-nodes`, and the narrow crowd more often.
- A mark is as long as before, and the leader's is the longest. The first 8 s of a load, in which the heap grows, are now the worst.
- Run `catch-up.yaml` whole with `GODEBUG=gctrace=1`, which the simulator's log then shows too.
