# Runs of the second release

The measurements of a2066bc and the programs before it, as its manual gave them.

Every run had all syncs and checks on, and frames of about 5.6 KB from [the simulator](../docs/simulator.md), unless it says otherwise. A cell with several figures gives every run.
*Worst p99* is the p99 of the worst 10 s, from a host's send to a consumer's receipt, and *the sample* is 150 commits of the public network.
The machines were AMD EPYC (Zen 5) virtual machines with AVX-512 IFMA. [Operating](../docs/operating.md) explains the roles.

## One machine

`make bench-full` drains 1.2 M commits from 15 M known accounts on 8 cores, and then carries 6,000 a second. The rate leaves out the first and last tenth.
These runs alternated on an otherwise idle machine. The first release cannot read the simulator's hosts under TLS, so it ran without.

| Program | Commits/s | CPU a commit | At 6,000/s: CPU a commit | p50 | Worst p99 |
|---|---|---|---|---|---|
| `b2b1887`, under TLS | 113,600, 98,900, 109,000 | 65, 76, 69 µs | 317, 365, 329 µs | 6.4 to 6.8 ms | 12.2 to 13.2 ms |
| The same while segments are written: `make bench-segments` | 109,500 | 70 µs | 490 µs | 6.6 ms | 17.2 ms |
| The same without vector instructions | 62,600 | 127 µs | 326 µs | 6.9 ms | 12.4 ms |
| The first release, `33520e3` | 58,100, 57,700, 58,800 | 135, 135, 134 µs | 306, 382, 321 µs | 7.0 to 7.6 ms | 12.6 to 13.4 ms |

Rewriting yields to a drain, so most of its cost shows after one. Unusual backlogs, from `scenarios/paths/`, on the same cores with one run each:

| Traffic | `b2b1887` | `33520e3` |
|---|---|---|
| Every account is new | 31,200/s at 249 µs | 23,200/s at 332 µs |
| P-256 keys | 90,200/s at 92 µs | 56,300/s at 163 µs |
| Records of 1 MB | 1,020/s at 5.0 ms | 1,200/s at 5.3 ms |

| Run | Method | Result |
|---|---|---|
| A processor without AVX-512, and 20,000 keys that all fit the cache | `make bench`, alternately, on a machine with other tenants | `b2b1887` drained 68,500, 37,200 and 65,800 commits/s, and `33520e3` 77,200, 75,500 and 68,700 |
| The same beside the first working program | The same on another such machine | `b2b1887` drained 75,500, 73,600 and 68,400, and `7fa25fb` 48,000, 59,400 and 57,000 |
| 2,000 commits/s with the directory 100 ms away | Three runs on four busy cores | A p50 of 106 to 112 ms, and a p99 of 112 to 135 ms |
| Greedy hosts and clients against `--memory 1GiB` | `make strangers`, one run of each scenario, on 12 cores with the simulator | A worst p99 of 13 to 134 ms for healthy hosts, and at most 722 MB. On three or four busy cores, two scenarios have passed 250 ms |

## Many machines

These machines were about 2 ms apart. Their traffic went through tunnels that took up to half of their cores, and one machine could send about 400 MB/s. Expect more from machines with network cards.

A drain with three copies and 100,000 accounts, on machines of 2 cores: `scenarios/machines/capacity-*.yaml`. The voters of the largest layout had 4 cores. The readers' cores were the limit.

| Machines | `8df9037`, under TLS | `33520e3`, without |
|---:|---|---|
| 3 | 15,300, 13,500, 15,400 | 11,400, 12,600, 10,900 |
| 6 | 26,000, 26,000, 27,500 | 20,100, 21,900, 23,000 |
| 12 | 52,900, 50,000, 51,100 | 29,400, 34,300, 23,600 |
| 24 | 94,600, 100,300, 111,000 | 55,900, 58,700, 63,200 |

### The full load

30,000 hosts, 15 M accounts, 6,000 commits/s and 300 consumers, under TLS, at `faaa76e`: `scenarios/machines/crowd-*.yaml`. Each run had two steady minutes, and then lost a node.
The aim is a worst p99 of 100 ms, and the promise is 2 s. **No layout meets the aim, and only the first kept the promise.**

| Consumers | Machines | p50 | Worst p99 | Through the loss of a node |
|---|---|---|---|---|
| 30 of the whole feed, and 270 of records | 8 of 4 cores, four of them edges | 55 to 62 ms | 275, 267, 253 ms | 1.5, 0.7, 1.7 s |
| All of records | 3 of 4 cores, which were full | 109 to 163 ms | 566, 1,587, 707 ms | 4.4, 24, 5.7 s |
| All of the whole feed, deflated | 24, with 80 and then 96 cores | | They fell 37 and 65 s behind | |

| Run | Method | Result |
|---|---|---|
| A drain after a total outage of 35 s | The first layout, one run | 7,900 commits/s, of which 6,000 were live. Consumers lagged by a p99 of 37 s. All hosts were connected after 4.8 s |
| Forty consumers up to 7 minutes behind | 3 voters, 4 stores and 8 edges, with 3 M accounts, one run | All caught up within 337 s. The usual p99 of the live ones rose from 82 to 282 ms, and the worst to 1,184 ms |
| A consumer of records 150 ms away, with 0.1% loss | Deflated, two runs | It keeps up, and replays at 22,500 and 47,100 events/s |
| The same for the whole feed | Deflated, one run each | It falls behind at 4,900 events/s. With `tcp_wmem` at 64 MiB it keeps up, and replays at 13,800 |

## Consumers

One replay of the sample under TLS, on four cores, from stores in memory: `go test ./internal/role/edge -run '^$' -bench EachForm -benchtime 200000x`, one run.

| Form | Bytes an event | Events/s |
|---|---:|---:|
| Whole feed | 5,454 | 280,000 |
| Whole feed, deflated | 3,648 | 64,000 |
| Records | 567 | 605,000 |
| Records, deflated | 212 | 247,000 |
| Records, zstd | 377 | 241,000 |

| Run | Method | Result |
|---|---|---|
| 1,000 consumers with 10,000 DIDs each, and 4,000 matches a second | `-bench WantedDIDs -benchtime 2000x`, one run | 0.33 cores and 267 MiB, readers included |
| Node.js 22 reading records | 30,000 messages, with `ws` and the built-in client | 161,000 to 201,000 a second, or 4,300 to 4,400 if deflated |

## History

| Run | Method | Result |
|---|---|---|
| An event in a segment | The sample | 2,903 bytes, of which 296 are records |
| A replay from the disk | `scenarios/replay.yaml`, on an idle machine of 32 cores, one run | 383,000 events/s, or 1,980,000 as records. The first came within 7 ms |
| The same on four busy cores | 380,000 events, with a cold page cache, three runs | 144,000 to 153,000 events/s, or 276,000 to 345,000 as records |
| The same from a bucket | An S3 server in memory that adds 30 ms, three runs | 134,000 to 163,000 events/s, or 265,000 to 354,000 as records. The first came within 70 ms |
| A store's disk, with a bucket | 6,000 commits/s for 130 s | It levels off at 1.4 to 1.7 GB |
| Rewriting into segments | Five nodes, one run | About 30 µs of CPU time an event |
| The leader's list of segments | `BenchmarkWindow`, for 1.5 billion events | 72 MB of memory, or 15 MB with a bucket |

## Faults

Each fault lasted two minutes, at 6,000 commits/s under TLS from 2,000 hosts, on machines 2 ms apart. Nothing was lost. A range covers all runs.
A *lossy* link has 50 ms of delay, 30 ms of jitter and 5% loss, a *narrow* one carries 100 Mbit/s, and a *slow* disk does 60 operations a second.

| Machines | Fault | Runs | Worst p99, ms | The same from the tenth second |
|---|---|---:|---:|---:|
| 3 with all roles, 4 cores | A follower is lossy, narrow or slow | 4 | 386 to 1,018 | 142 to 477 |
| | The leader is narrow or slow | 3 | 1,325 to 1,523 | 161 to 288 |
| 5 with all roles, 4 cores | A partial partition, or a lossy leader | 5 | 178 to 1,357 | 178 to 264 |
| 3 of each role, 2 cores | One node is lossy, narrow or slow | 10 | 296 to 1,318 | 171 to 947 |

## Signatures

Microseconds for each signature, on one Zen 5 core: `go test ./internal/atproto/sig -bench Verify -cpu 1`, one run.

| Key | Vector code | Scalar Go | Scalar, `make release` |
|---|---:|---:|---:|
| k256, new | 7.5 | 66 | 47 |
| k256, busy | 7.5 | 24 to 31 | the same |
| P-256 | 9.6 | 57 to 61 | the same |
