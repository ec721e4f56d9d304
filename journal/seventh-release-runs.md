# What the seventh release's fixes cost

Each table is from a fresh machine of 32 AMD EPYC cores that ran nothing else. Each program was built by `make build`, and driven by its own commit's simulator. A cell gives every run, in order. *Waited* is the time that the machine's cores waited for its host, as a share of the CPU time that they used.

## Against the sixth release

The two ran alternately. The new one is 9e787bc0, which lacks the last few fixes.

| | 1879d136 | 9e787bc0 |
|---|---|---|
| `make bench`, one node of 8 cores, frames of 5.0 KB: commits/s | 82,500, 88,200, 103,600 | 98,900, 100,500, 91,400 |
| CPU a commit in the drain, µs | 105, 95, 81 | 88, 85, 94 |
| At 6,000/s: CPU a commit, µs | 171, 176, 155 | 181, 159, 166 |
| Worst-10-s p99, ms | 21, 19, 19 | 19, 33, 19 |
| `three-nodes.yaml`, frames of 5.6 KB, the directory's default limit: worst-10-s p99, ms | 858, 877, 858 | 877, 858, 870 |
| CPU a commit, µs | 786, 831, 812 | 793, 793, 851 |
| Generator's lag at p99, ms | At most 2.7 | At most 2.7 |
| Waited, % | 0.2, 0.7, 0.3 | 0.2, 0.1, 0.9 |
| Checker | All clean | All clean |

No cost shows beyond the spread of the runs.

| `target.yaml` | 1879d136 | c76ad0eb |
|---|---|---|
| Worst-10-s p99, s | 1.7, 1.2, 1.2 | 2.3, 1.3, 2.1 |
| The same for small hosts | 2.2, 1.5, 1.4 | 2.5, 1.4, 2.0 |
| CPU a commit, µs | 2,249, 1,925, 1,889 | 1,903, 1,906, 2,025 |
| Waited, % | 8.4, 2.1, 0.7 | 2.8, 0.5, 6.5 |
| Checker | **Failed, failed,** clean | **Failed,** clean, **failed** |

Each passed only in its least starved run, and failed on latency alone.

## The long scenarios

One unchanged run each, of c76ad0eb.

| Scenario | Verdict |
|---|---|
| `restart-storm` | Clean. Worst p99 0.3 s, and 1.0 s for hosts that had caught up |
| `migrations` | Clean. Worst p99 1.6 s |
| `refetch` | **Failed** on memory alone: it grew by 416 MB (V48) |
| `loss-at-peak` | **Failed** on latency alone: 3.6 s for small hosts, and 0.9 s for all (V38) |
| `target` | **Failed** on latency: about 5.6 s in every class, with 0.4% waited. That was not traced, and the three runs above did not repeat it |
| `bad-day` | **No verdict:** it was cut off after 870 s, before its check. When its load ended, 150 s after the nodes had come back, the p99 was over 60 s |

The hour's `soak` was not run.

## Strangers

On 7edf5a91, 12 of the 13 scenarios of `make strangers` passed. `unfinished-frames` had a worst p99 of 442 ms where 250 are allowed, while the cores waited for nine tenths as long as they ran. On another machine, with under 1% waited, aa4270b7 had 47, 47 and 46 ms, and 1879d136 had 53, 66 and 60 ms.
