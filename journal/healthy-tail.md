# The p99 with no fault

## The problem

The goal is 150 ms in the worst 10 s. [Nine real machines](target.md) had windows of 300 to 500 ms, `nine-nodes` had 162 to 323, and [10,000 narrow consumers](parked-consumers.md) missed their 100 in some runs. Nobody had traced those windows.

## Where the slowest deliveries wait

A patch stamps twelve stages of each event, and notes every collection and rewriting.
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

No stage dominates, and the fence is innocent. Each node marked every 2.5 s, for 40 to 120 ms, on all its cores. An event passes up to seven nodes.

## Fewer collections

Nearly all garbage is large buffers without pointers, so a mark costs the same however much there is. A cluster's node now lets as much gather as makes marks add 0.1 ms to the mean event, up to half of its heap and 1.75 GiB (`memory/collector.go`).

| Three alternating runs | Worst-10-s p99, ms | CPU a commit, µs | Largest node, MB |
|---|---|---|---|
| Before | 242, 128, 122 | 1,466, 1,201, 1,208 | 1,316, 1,196, 1,195 |
| Marking for 1/300 of the time, with the same bounds | 162, 86, 90 | 1,460, 1,141, 1,123 | 2,314, 2,303, 2,322 |

That first rule took memory wherever it could. A lone node had 1,193 MB in `fairness`, whose limit is 1,000, and swung by 1 GB in `refetch` at a p99 of 35 ms. So the room now goes by the square of a mark's length, shrinks slowly, and is for clusters only.
