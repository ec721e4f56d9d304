# Figures of earlier releases

The manual had these until the relay had been timed again. [Final runs](final-runs.md) has the commits and the noise.

## Release 0.7

Commit ee316e5b, with `--plc-unlimited` and TLS unless a row says otherwise. Figures in bold break the promise of 2 s.

[Nine machines of 8 cores](target.md) in three zones, with 100 M accounts, 30,000 hosts, 10,000 consumers and 6,000 commits/s, had a usual p99 of 120 to 170 ms, and 1.0 s through the loss of the leader's zone. [An hour's backlog](target.md#an-hours-backlog) under 300 large consumers filled the links, and took 19 minutes, or 24 with the whole feeds in shards. Neither of those two runs could be checked to its end.

On one machine of 32 cores, with the nodes pinned:

| Load | Figure | |
|---|---|---|
| [`make bench`](seventh-release-runs.md): one node of 8 cores, no TLS | Commits/s. vlRelay has published 95,000 | 98,900, 100,500, 91,400 |
| [`make bench-full`](one-node-drain.md): 15 M accounts, no AVX-512 | Commits/s | 53,800 |
| [Three nodes of 6 cores](release-figures.md), 28,000 hosts, 6,000 commits/s, 300 consumers. The third run lacked a third of its CPU time | CPU a commit; worst p99 | 824, 753, 1,005 µs; 90, 88, 614 ms |
| Nine of 2 cores | The same | 1,358, 1,516, 1,345 µs; 182, 202, 162 ms |
| [Eighteen of 1 core](cost-of-a-commit.md), with 4,000 hosts | The same | 1,638 µs; 682 ms |
| [Three nodes with the directory's default limit](seventh-release-runs.md), 2,000 hosts, no TLS | The same | 793, 793, 851 µs; 877, 858, 870 ms |
| [`scenarios/target.yaml`](seventh-release-runs.md), which loses a zone | Worst p99 | **5.6, 2.3,** 1.3, **2.1 s** |
| [One of three nodes of 2 cores is killed](slow-survivors.md) at 6,000 commits/s. On starved machines, all were up to 16 s late | Worst p99; that of small hosts | 0.7, 0.7, 0.8 s; **3.8, 3.2, 3.0 s** |
| [`scenarios/soak.yaml`](fault-tests.md): an hour with 227 faults that overlap, beside other work | The same | **18 s; 22 s** |
| [10,000 narrow consumers](healthy-tail.md) on an edge of 4 cores | Worst p99 of the worst class | 92, 70, 147 ms |
| [They all return](parked-consumers.md) after 20 s | Until all are live | 8.5, 9.6 s |
| [A replay of 72 hours](small-pages.md), thinned to fit, from a store or a bucket | One rare collection; 100 accounts | 7 or 16 s; 1 or 5 s |
| [Forty laggards](parked-consumers.md#the-goals), up to 45 s behind | What they add to the live p99 | 4, 8 and 11 ms |

One consumer's replay under TLS from an edge's files, in one run of `go test ./internal/role/edge -run '^$' -bench FromFiles -benchtime 300000x`, took 6.6 µs of CPU an event for the deflated whole feed, 1.5 for records, 0.63 for deflated records and 0.69 with zstd.

## Clusters and crowds

One otherwise idle machine of 32 cores for each row, with the nodes pinned. Nothing was lost. The first three rows were run alternately with the fifth release.

| Load | Figure | Fifth release | Up to 749d59ba |
|---|---|---|---|
| [`make bench`](one-beat.md#on-a-quiet-machine), without TLS | Commits/s | 76,000, 82,100, 84,300 | 74,500, 77,700, 68,400 |
| Three nodes of 6 cores, 4,000 hosts, 6,000 commits/s, 300 consumers | CPU a commit, µs | 1,291, 1,152, 1,029 | 825, 840, 788 |
| | Worst p99, ms | 70, 68, 68 | 58, 61, 86 |
| The same on nine nodes of 2 cores | CPU a commit, µs | | 1,546, 1,473, 1,622 |
| | Worst p99, ms | | 114, 107, 132 |
| [A surge](governor.md#runs) from 2,000 to 10,000 commits/s | Worst p99 | **19 s** | 201 ms |
| One of three nodes of 2 cores is killed at 6,000 commits/s | The same | 1.8 s | **3.5 s** |
| | For small hosts | **4.1 s** | **4.6 s** |
| [10,000 narrow consumers](ten-thousand-consumers.md) on an edge of 4 cores | Worst p99 of the worst class | | 105 ms |
| They all return after 20 s | Until all are live | | 9.3 s |
| [`scenarios/target.yaml`](target.md), which loses a zone | Worst p99, and that of small hosts | | 1.1, 1.8 s |
| [`scenarios/bad-day.yaml`](last-round-runs.md) | The same | **20, 4.4 s** | Not run |

The journal also has runs with [100 million accounts](account-table.md), [300,000 hosts](dormant-hosts.md) and [filtered replays of 72 hours](small-pages.md).

## One machine

One node on 8 cores with AVX-512 IFMA reads a backlog, and then carries 6,000 commits/s. `make bench` has 20,000 accounts and no TLS, and `make bench-full` has 15 M. The machine's own speed fell by a third or more from the third round on, so compare only along a row.

| Benchmark | Figure | First working version | Second release | Fourth release |
|---|---|---|---|---|
| `make bench` | Commits/s | 55,100, 53,300, 63,900 | 113,100, 115,400, 82,700 | 120,800, 134,000, 80,200 |
| | Worst p99 at 6,000/s | 9.5, 9.5, 10.6 ms | 10.9, 10.5, 12.5 ms | 10.2, 9.8, 11.7 ms |
| `make bench-full` | Commits/s | | 54,500, 56,000, 60,100 | 52,500, 53,200, 53,700 |
| | Worst p99 at 6,000/s | | 25, 21, 22 ms | 31, 20, 23 ms |
| | The import, once | | 208 s | 360 s |

On a quiet machine the second release did `make bench-full` at 98,900 to 113,600 commits/s, at 109,500 while segments were written, and at 62,600 without vector instructions.
With `scenarios/paths/`, one run each, it did 31,200 if every account is new, 90,200 with P-256 keys, and 1,020 with records of 1 MB.

## Many machines

The second release, reading a backlog with three copies, on machines of 2 cores about 2 ms apart: `scenarios/machines/capacity-*.yaml`. Network tunnels took up to half of their cores, so expect more from real cards.

| Machines | Commits/s |
|---:|---|
| 3 | 15,300, 13,500, 15,400 |
| 6 | 26,000, 26,000, 27,500 |
| 12 | 52,900, 50,000, 51,100 |
| 24, with voters of 4 cores | 94,600, 100,300, 111,000 |

### The full load

30,000 hosts, 15 M accounts and 6,000 commits/s, on machines of 8 cores whose links had been checked: `scenarios/machines/`. Of the 300 consumers, 30 take the whole feed. [The journal](separate-machines.md) has every run.

| Scenario | Machines | Result |
|---|---:|---|
| `crowd-mixed` | 8 | A worst p99 of 103 ms, and 426 ms through the loss of the leader. With 4 cores each, 1.0 s |
| `bad-day` | 8 | A worst p99 of 1.9 s, and **2.1 s** as the directory came back, with some consumers on slow links. A few fixes earlier, 1.2 and 1.6 s |
| `hour-backlog`, at half its size | 8 | 10.8 M commits in 16 minutes, or 11,500 a second |
| `soak`, with 25 consumers | 3 | An hour with 328 faults, on 3 cores and at most 7 GB for each node. Where faults overlapped, events waited up to **36 s** |

## Replays

With the second release, `scenarios/replay.yaml` replayed 383,000 events/s from the stores, or 1,980,000 as records, on 32 cores in one run.

## Faults

With the second release and a lossy link, a link of 100 Mbit/s, a slow disk or a partial partition for two minutes, at 6,000 commits/s, the worst p99 of 22 runs lay between 178 and 1,523 ms. Nothing was lost.
