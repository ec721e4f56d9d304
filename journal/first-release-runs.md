# The runs of the first release

These runs were made at 33520e3 and before, and the manual of that commit gave them as they stand here. Commands, scenarios and behaviour are those of that commit:
frames were padded letters, there was no TLS, and the window was kept as whole frames. They are the baseline for later work.

## Performance

Every run has all syncs and checks on, and the checker was clean in each of Driftwood's. The relay, the simulated network and the consumers
share one machine, over loopback without TLS, and the relay has cores of its own. A cell with several figures gives every run. Fan-out and many machines have their own pages.

### One machine

Unless it says otherwise, the machine is a 32-core AMD EPYC virtual machine that ran nothing else. Its host had other tenants, so runs differ by 10% and more.

#### Capacity and latency on 8 cores

```sh
make bench                                                                   # pure Go
make release && bin/driftsim run scenarios/bench.yaml --relay-bin bin/driftwood --duration 2s
```

1,000 hosts, 20,000 accounts, one consumer and a mean frame of 5.1 KB. An empty relay drains 600,000 commits, looking up every account on the way, and then carries 6,000 a second.

| | Pure Go | Release build |
|---|---|---|
| Drain, commits/s | 75,900, 76,200, 74,500 | 72,600, 73,100, 69,900 |
| The same without its first and last tenth | 80,300, 79,900, 78,100 | 75,000, 75,700, 70,700 |
| CPU a commit in the drain | 102, 103, 103 µs | 108, 105, 112 µs |
| p50 at 6,000/s | 6.9, 7.0, 6.8 ms | |
| Worst-10-s p99 at 6,000/s | 12.5, 12.3, 11.8 ms | |
| CPU a commit at 6,000/s | 201, 211, 197 µs | |
| Peak memory | 1.8, 1.7, 1.7 GB | 1.7, 1.7, 1.6 GB |

All 20,000 keys fit the cache of signing keys. A key outside it takes two to three times as long to check, and only there does the release build gain.
So a network of millions of accounts drains more slowly than this. Signatures take over a third of the time, and the other checks a fifth.

#### Beside indigo's relay

Each pair ran in turn on 8 cores of a **busy** 32-core Xeon virtual machine (load average 12 to 69), with the same hosts, accounts and frames.

| | indigo | Driftwood, pure Go |
|---|---|---|
| Capacity, commits/s | 8,750, 6,700, 6,000 | 46,000, 44,700, 52,800 |
| CPU a commit | 1,061, 1,287, 1,398 µs | 154, 146, 141 µs |
| p50 in the first seconds at 6,000/s | 45, 143, 605 ms | 8.1, 8.8, 8.0 ms |

That is commit `4b983a7` of indigo, with PostgreSQL 15 on the same cores and counted in its CPU time. It ran with `GOGC=400`, `RELAY_HOST_CONCURRENCY=8`, `MAX_DB_CONNECTIONS=24`,
its limits lifted and `synchronous_commit=off`. It was offered 3,000, 6,000 and then 24,000 commits/s for 10 s each, and its capacity is the better 5 s of the last.
Driftwood's is the whole drain of `make bench`. The methods differ, and indigo has reached 15,000/s at 510 µs on another machine with 4.1 KB frames, so the ratio is rough.

#### Unusual traffic

```sh
bin/driftsim run scenarios/paths/one-host.yaml --relay-bin bin/driftwood
```

Backlogs on 8 cores, in pure Go:

| `scenarios/paths/` | Mean frame | Commits/s | CPU a commit | Largest cost |
|---|---|---|---|---|
| `one-host` | 5.2 KB | 77,100, 84,300, 95,700 | 97, 90, 80 µs | |
| `p256` | 5.0 KB | 40,700, 41,600, 46,200 | 196, 188, 171 µs | The signature |
| `new-accounts` | 5.0 KB | 17,200, 18,100, 20,100 | 427, 404, 369 µs | A request to the directory for each commit. A distant directory is far slower |
| `many-ops`, 200 a commit | 68 KB | 6,100, 6,700, 7,600 | 1.3, 1.3, 1.0 ms | Undoing the ops, hashing and copying |
| `large-records` | 1.0 MB | 328, 482, 560 | 9.5, 5.7, 5.5 ms | System calls and copying |

The most memory in any of these was 2.2 GB.

#### A small machine

```sh
bin/driftsim run scenarios/small-machine.yaml --relay-bin bin/driftwood
```

Two cores carry 2,000 commits/s of 5.0 KB from 3,000 hosts and 200,000 accounts to 10 consumers, for a minute from an empty folder. Memory was measured, but not limited.

| p50 | Worst-10-s p99 | CPU a commit | Peak memory |
|---|---|---|---|
| 8.6, 7.8, 7.6 ms | 92, 37, 31 ms | 666, 606, 576 µs | 1.2, 1.4, 1.3 GB |

#### Nearly idle

On the busy Xeon, with `load: {rate: 5, duration: 25s}`. A run has 125 commits, most of them an account's first, so its p99 is little more than its slowest.

| Hosts | p50 | p99 | Memory |
|---|---|---|---|
| 10 | 7.6, 8.1 ms | 30, 17 ms | 55, 58 MB |
| 8,000 | 7.3, 8.9 ms | 29, 34 ms | 241, 242 MB |

So an idle host costs 23 KB. TLS adds to that.

## Many machines

These figures are from release builds on virtual machines with 2 cores and 8 GB, unless it says otherwise. Their round trip was 1 to 2 ms, and their network ran through tunnels that used
their own cores. Machines differed in speed by up to a factor of two. The mean frame was 5.0 to 5.1 KB, every sync was on, and hosts and consumers had machines of their own.
The simulator has the commands; every relay ran with `--directory-mirror`.

### Capacity

`scenarios/capacity.yaml`, with three copies and a backlog of 250,000 to 1,500,000 commits, by size. Each edge served one shard to one consumer. The rate covers the whole drain,
with the dialling of 4,000 hosts. The checker was clean in each run.

| Machines | Roles | Commits/s | Median | Against half as many |
|---|---|---|---|---|
| 3 | All on each | 12,100, 11,500, 15,300, 11,800 | 12,000 | |
| 6 | All ingest, store and serve; 3 vote | 25,500, 19,200, 25,600 | 25,500 | 2.1 |
| 12 | All ingest and store; 3 vote; 8 serve | 36,500, 32,800, 28,900 | 32,800 | 1.3 |
| 24 | 3 vote; 13 ingest and store; 8 serve | 62,700, 61,300, 54,800 | 61,300 | 1.9 |

The 24 also carried a steady 62,000 commits/s for 20 s, with a worst-10-s p99 of 1.5, 1.3 and 1.8 s. Most of their ingest machines then had no idle time,
the edges were over half idle, and the leader a fifth. So more ingest machines would help only until about 80,000/s, when a leader with 2 cores is full.

Give edges their own machines in a large cluster. Hosts are spread by their events alone, so a machine that also serves consumers fills up first.

### Losing a machine

`scenarios/machine-faults.yaml`: 6,000 commits/s on 3 sequencers, 4 ingest nodes, 4 stores and 3 edges. Latency includes the consumers' reconnects. The checker was clean in each of three runs, with no resync.

| Fault | p99 of the worst 5 s |
|---|---|
| None | 50 to 110 ms |
| The leader is killed; paused | 380; 460 ms |
| Another voter is cut off | 110 ms |
| An ingest node loses power; is paused; is cut off | 560; 520; 670 ms |
| A store loses power; is cut off | 83; 86 ms |
| An edge is paused; is cut off | 680; 620 ms |
| All fourteen are restarted in turn with SIGTERM, 4 s apart | 180 ms |
| A store is destroyed. Its 22 extents had three copies again after 39 s, of which 30 s is `--repair-after` | 180 ms |

Through 102 faults drawn at random in ten minutes, the worst-10-s p99 was 1.14 s. They were power loss, pauses, partitions both ways and one way, disks held to 20 operations
a second, 30 ms of delay with 2% loss, clocks set four days ahead, and the leader killed or paused. Each lasted 3 s.

### The full load

`scenarios/full-load.yaml`: 30,000 hosts, 15 M accounts, and 6,000 commits/s for two minutes to 300 consumers, which is 9 GB/s. The relay had 36 machines and 128 cores,
and the consumers had 162 machines of one core. The final replay was shared out with `replay_readers: 24`.

| Role | Machines | Cores each | Busy | Peak memory | What decides it |
|---|---|---|---|---|---|
| Sequencer | 3 | 4 | 20 to 30% | 2.7 GB | Memory for the accounts. Importing 15 M identities took 2.6 minutes |
| Ingest | 4 | 2 | 30 to 45% | 0.3 GB | Three carry it, and drain a backlog too |
| Store | 4 | 2 | 15 to 25% | 0.2 GB | The window, and replays: forty at once took twelve stores |
| Edge | 25 | 4 | 15 to 40% | 0.6 GB | Their links: twelve consumers and three edges take 450 MB/s |

| Two runs | p50 | p99 | Worst-10-s p99 |
|---|---|---|---|
| All hosts | 32, 32 ms | 69, 112 ms | 138, 370 ms |
| Hosts of ten accounts or fewer | 29, 29 ms | 66, 105 ms | 155, 382 ms |
| To the first consumer that got each commit | 26, 26 ms | 41, 40 ms | |

Nothing was lost. The aim for the last column is 100 ms and the limit 150 ms: **the aim is missed, and the limit is not held reliably.** The worse run's edges did not yet leave a parent
that outlasts their hedges. Three more runs, without that and with eleven consumers to a machine, gave 134, 149 and 221 ms, and 151, 127 and 299 ms for small hosts.

The tail is links and machines that stall for 200 to 900 ms, mostly between an edge and a consumer. With no relay, 300 bare TCP streams of 30 MB/s between such machines had a p99 of up to 73 ms
in 10 s. One pair of machines often carried under 150 MB/s, so two consumers on one machine should not share an edge.

### The bad day

`scenarios/bad-day.yaml`: the full load for eight minutes, with 260 live consumers and forty that start up to 90 s behind, a 2 GB resync, 1,000 migrations, 500 broken chains, 1,000 forgeries and
100 flapping hosts. The machines were those above, with a spare sequencer and eight more stores. Time was scaled down: retention 1,080 times, to 4 minutes, which makes the forty up to 27 hours
behind; and an hour's outage 56 times. The checker was clean over the whole run, and no consumer got `ConsumerTooSlow`.

| What happened | p99 of healthy hosts in those 10 s |
|---|---|
| The leader's machine is destroyed. The spare votes 73 s later, of which 30 s is `--repair-after` | 580 ms |
| The forty read history, at up to 2 GB/s. Thirty are live within 50 s, and all but three within 90 s | 80 to 200 ms |
| A store is destroyed meanwhile. All extents have three copies within 45 s | 110 ms |
| An ingest node is destroyed | 960 ms |
| An edge at the root of the tree is destroyed | 70 ms |
| The worst 10 s of all, up to the power cut | 960 ms; 950 ms for small hosts |

Then every machine of the relay lost power for 64 s.

| After the nodes started again | |
|---|---|
| First event | 5 s |
| All 30,000 hosts connected | 9 s |
| All hosts caught up | 150 s, at 9,000 commits/s, which was 8 s after the load had ended |
| p99 of hosts that had caught up, meanwhile | 710 ms |
| Live consumers behind the first, meanwhile | p50 14 ms, p99 4.0 s, and 14 s at most |

The edges set the pace of the drain. The consumers all tried them in one order, and were closed 254 times to spread them out.

**A consumer whose own link cannot carry a drain falls behind until it ends.** In an earlier run, with eleven consumers to a machine, seven fell about one to three minutes behind,
five of them on one machine. They were still behind when the hosts had caught up, so that run failed P4, with 68 s. It lost nothing.

### A thousand machines

`scenarios/thousand-machines.yaml --rate 3000`, ended after 411 s: 30,000 hosts on 598 machines, 300 consumers on one each, a coordinator, and a relay of 101 that knew 15 M accounts.
The rate is half the full load, because the edges had one core. This is one run, with no faults. The checker was clean over 1.27 M events and 1.9 TB, and no consumer reconnected.

| | p50 | p99 | Worst-10-s p99 |
|---|---|---|---|
| All hosts | 28 ms | 63 ms | 116 ms |
| Hosts of ten accounts or fewer | 27 ms | 56 ms | 100 ms |
| To the first consumer that got each commit | 22 ms | 49 ms | 90 ms |

All hosts were connected 6.5 s after the first `requestCrawl`. Clocks drifted by up to 16 ms during the run, so one machine's latencies may be off by half of that.

| Role | Machines | Cores each | Busy, in one 10 s sample | Of which the relay | Peak memory |
|---|---|---|---|---|---|
| Sequencer | 3 | 4 | 15 to 27% | 9 to 15% | 3.5 GB |
| Ingest | 4 | 4 | 10 to 12% | 6% | 0.3 GB |
| Store | 6 | 2 | 3 to 17% | 2 to 10% | 0.2 GB |
| Edge | 88 | 1 | 19 to 76% | 8 to 24% | 0.7 GB |

No machine of the relay was full. The nearest were edges that feed three others, where the network took more of the core than the relay did.
In proportion, the busiest would fill at about 4,000 commits/s, so give such edges two cores for the full load. The lag of a typical consumer behind the first had a p99 of 9, 14, 17 and 20 ms
at the tree's four levels. For eleven of the 300 it was over 100 ms, and 384 ms for the worst.

### Two hundred processes

`scenarios/many-nodes.yaml` for 40 s, with its counts scaled, on 16 cores of one AMD EPYC machine: 200 commits/s and a consumer on each edge. One run each.

| Processes | The busiest sequencer's cores | Its bytes in and out | Bytes out of all stores | Out of the busiest edge | Worst-10-s p99 |
|---|---|---|---|---|---|
| 50 | 0.49 | 0.6 and 0.9 MB/s | 6.2 MB/s | 4.2 MB/s | 25 ms |
| 100 | 0.54 | 0.8 and 1.0 MB/s | 6.3 MB/s | 4.2 MB/s | 24 ms |
| 200 | 0.57 | 1.2 and 1.2 MB/s | 6.4 MB/s | 4.2 MB/s | 29 ms |

Bytes include the disk's. Each node adds about 4 KB/s to the leader, and nothing to the stores or to any one edge.
Only scraping grows faster: each `/admin/metrics` asks the leader about all nodes.

## Fan-out

What one edge does for many consumers. Unless it says otherwise, every figure is from one 32-core Xeon VM (Linux 7.3), over loopback and without TLS, with a mean frame of 5.0 to 5.1 KB.
The relay, the simulated network and all consumers shared 24 of its cores with other work, so the load average is given. No run lost, repeated or reordered an event.
Nothing here has been measured through a network card. Latency runs from a commit's scheduled moment to its receipt.

### 300 live consumers

```sh
make build
bin/driftsim run scenarios/fan-out.yaml --relay-bin bin/driftwood --rate 8000 --duration 20s
```

| Commits/s | GB/s out | Edge CPU-s/GB | Worst 10 s p99 | Load average |
|---|---|---|---|---|
| 2,000 | 3 | 0.37 | 41 ms | 44 |
| 6,000 | 9 | 0.21 | 74 ms | 9 |
| 6,000 | 9 | 0.21 | 1,139 ms | 45 |
| 8,000, three runs | 12 | 0.18, 0.21, 0.21 | 62, 61, 71 ms | 22, 32, 51 |
| 8,000, with the store's files kept out of the page cache | 12 | 0.22 | 96 ms; 102 ms for small hosts | 46 |
| 9,000 | fell behind | 0.51 | 10.8 s | 110 |
| 10,000 | 15 | 0.21 | 160 ms | 26 |

A write has a fixed cost, so the cost of a GB is higher at low rates. These figures depend on three things:

- **No TLS and no shard.** From 15 consumers on, such consumers at the head are sent shared pages, on Linux. The others each cost a copy.
  Under TLS, 1,000 events/s cost 1.2 CPU-s/GB (`go test ./internal/edge -run '^$' -bench FanOut/tls -benchtime 500x`).
- **No pacing.** If `--listen` is a loopback address, as behind a proxy on the same machine, connections use Reno. Otherwise consumers and nodes on private addresses get CUBIC if the system
  allows it, and all others the system's congestion control. With BBR's pacing, 6,000/s cost 0.29 CPU-s/GB.
- **A pause between writes**, of 21 ms for 300 consumers. It is part of the latency.

### Forty laggards beside 260 live consumers

The log is 3.6 GB when the forty start, at points spread over all of it, and grows by 1,000 commits/s. The loop keeps the store's files out of the page cache.

```sh
mkdir -p /tmp/cold
while sleep 0.5; do find /tmp/cold -path '*/extents/*' -type f -exec dd if={} iflag=nocache count=0 status=none \; ; done &
bin/driftsim run scenarios/long-laggards.yaml --relay-bin bin/driftwood --data /tmp/cold
kill $!
```

| One run, load average 20 to 27 | |
|---|---|
| All forty are live after | 97 s, having read 75 GB, all of it from the store |
| Live p99 of 5 s windows, before | 33 to 34 ms |
| The same, while they read | 37 to 49 ms in 19 windows, and 67 ms in one |
| The same, afterwards | 34 to 43 ms in 7 windows, and 186 ms in one |
| The edge's memory, for each laggard | 15 MB at the peak, and 7 to 12 MB after the first 10 s |
| Most memory in use | 1.0 GB in the edge, 0.5 GB in the other node, and 0.5 GB of page cache |

So the log was only about twice the memory in use. The disk is virtual, and its host may have cached it. On a saturated machine (load average 60),
with a shorter log, the p99 rose from 50 ms to 148 ms.

### One replay from a cold cache

The `replay` line of the run above: **167,000 events/s** over 862,000 events, with the first after 23 ms. Over 160,000 events, at load average 46, it was 105,000 events/s and 18 ms.

From three stores, with their files dropped from the page cache before each replay of 200,000 events:

| Load average | Events/s | First event, order records in the sequencer | First event, order records sealed in the stores, just after a restart |
|---|---|---|---|
| 78 | 152,000 to 181,000, four replays | 12, 17 ms | 17, 32 ms |
| 105 | 87,000 and 144,000 | 16 ms | 57 ms |

That log held 500,000 events. Finding a start takes one index lookup and at most one chunk of about 600 KB, whatever the log's length.
While a store's syncs are slow, it gives history as little as 48 MB/s, which is about 10,000 events/s.

### Stalled and reconnecting consumers

```sh
bin/driftsim run scenarios/stalled.yaml --relay-bin bin/driftwood
```

At 1,000 commits/s, 1,000 consumers connect at cursor 0 and never read, and 300 live ones reconnect at once. The worst 10 s p99 was **52 ms**, and the
largest node peaked at 852 MB (one run, load average 23). The kernel's socket buffers are not in that figure: an edge lets it queue 256 KB unsent for a consumer,
and 1.25 MB for one that was at the head.

### A backlog under live consumers

```sh
bin/driftsim run scenarios/drain.yaml --relay-bin bin/driftwood
```

Four fifths of the hosts return with 40 s of backlog, while 300 consumers read. A cluster with 32 consumers or more reads backlog at 2,000 events/s above the live rate
at first, and a fifth faster each second, until an edge lags or most of its live consumers are 500 ms late. It then slows again, to 2,000, or as far as 250 if
half of all live consumers are late. With fewer consumers it never slows below 2,000, and a new relay starts with no limit. After a restart or an election the rate
starts at 2,000 and grows by nearly half each second, so that consumers can come back first. Events under 5 s old are never held.

Two runs on a 32-core AMD EPYC VM that ran nothing else:

| Worst 10 s p99 of the other hosts' commits | Commits/s delivered in the best 5 s |
|---|---|
| 376, 136 ms | 21,000, 20,600 |

## Accounts

Each row is `bin/driftsim run --relay-bin bin/driftwood scenarios/NAME.yaml` after `make build`, with frames of 5 KB. The relay and the simulator
shared one 32-core Xeon VM with 125 GB and one disk, on loopback. Other work ran too: *load* is the load average at the start and the end, this run
included. Latency is the p99 of the worst 10 s. No run lost, reordered or wrongly delivered an event.

| Scenario | Nodes, commits/s | Result | p99 | Load |
|---|---|---|---|---|
| `quiet-migrations` | 3, 6,000 | 10,000 unannounced moves: nothing from an old host, and no `#sync` | 92 ms | 39, 21 |
| `migrations` | 3, 6,000 | The same with a commit in flight at each move: 10,000 `#sync`, from 10,000 fetches | 323 ms | 46, 39 |
| `refetch` | 1, 6,000 | One `#sync` for 2 GB. Memory rose from 972 to 1,185 MB in the 70 s after the gap | 70 ms | 114, 87 |
| `fairness` | 1, 2,000 | Imports of 20,000 records, and floods of forgeries, unknown DIDs and `requestCrawl`: no `#sync`, 878 MB | 117 ms | 64, 92 |
| `large-host` | 1, 6,000 | A host of 200,000 accounts, all new to the relay | 81 ms | 69, 41 |
| `misbehaving-hosts` | 3, 2,000 | 182 misbehaviours: 64 `#sync` | 71 ms | 41, 45 |
| `bad-directory` | 1, 1,000 | 260 changes of identity while it is slow, lags, limits and is down: 76 `#sync`. Over half the commits are untimed, and those that wait for a limited directory take up to several seconds | 960 ms | 62, 117 |

`large-host` missed its limit of 250 ms at loads of 84 to 144, with 339 and 261 ms in its first seconds, when most commits need a lookup.

### A restart with 30,000 hosts behind

In `restart-storm` four nodes are killed, and start again to a backlog of about 620,000 commits: a 35th of an hour at 6,000 a second. New commits keep coming at that rate.

| Load | All hosts connected | Steady drain | p99 of hosts that have caught up | Largest node | An hour's backlog would take |
|---|---|---|---|---|---|
| 5, on an AMD EPYC | 1.9 s | 69,800/s | 1.0 s | 1.6 GB | 6 min |
| 73, 86 | 4.8 s | 42,000/s | 1.0 s | 2.4 GB | 10 min |
| 46, 42 | 4.4 s | 32,600/s | 1.1 s | 1.9 GB | 14 min |
| 47, 144 | 19 s, over the limit of 10 | 19,500/s | 2.5 s, over the limit of 2 | 2.2 GB | 27 min |

No run needed a `#sync`. Lookups were counted in the first two rows only: a known account had one only after an `#identity`. The last column is 21.6 million commits at the steady rate less 6,000.
A host counts as caught up once a new commit takes under 1 s, so that p99 starts near 1 s. With a third of the backlog, the largest node had 1.9 GB.

### The fence

`fence` is one node at 2,000 commits/s. The figures are the range of the median over 5 s windows in three runs each, at loads of 37 to 68.

| The directory's round trip | Default | `--directory-lag 1s` |
|---|---|---|
| Loopback | 7.4 to 8.7 ms | 7.3 to 8.0 ms |
| 20 ms | 40 to 52 ms | 7.0 to 8.6 ms |
| 100 ms | 162 to 166 ms, with a p99 of 213 to 221 ms | 6.9 to 8.5 ms |

## Response times of the API

Medians in milliseconds, of 11 to 21 requests or 5 runs of a command, over loopback on a shared 32-core Xeon with a load average near 50. Both relays carried 500 commits/s of 5 KB meanwhile.

- **Small:** `make demo`, with three nodes, 200 hosts and 20,000 accounts.
- **Big:** one node, free to use 24 cores, with 30,200 hosts, of which 30,000 were offline, and 15 million accounts. Those were written straight into its state (3 GB), which was in the page cache.

| Request | Small | Big |
|---|---:|---:|
| `_health`, `getHostStatus`, `getRepoStatus`, `getLatestCommit`, `getRepo` | 1.3-1.7 | 1.1-1.6 |
| `listRepos`, 1,000 at a random cursor | 9.5 | 6.9 |
| `listHosts`, up to 1,000 | 3.0 | 4.8 |
| `requestCrawl`, a known host | 6.4 | 4.0 |
| `/admin/pds/requestCrawl` | 22 | 4.4 |
| A takedown and its reversal | 64 | 5.2 |
| A domain ban and its reversal | 16 | 12 |
| `/admin/explain`, `consumers`, `activity`, `repo/takedowns`, `subs/listDomainBans` | 1.5-3.4 | 1.2-1.6 |
| `/admin/repairs` | 2.9 | 20 |
| `/admin/pds/list` | 2.8 | 221 |
| `driftwood hosts list` | 49 | 725 |
| `driftwood hosts add`, `hosts limit`, `consumers`, `resyncs`, `explain`, `accounts takedowns`, `domains list`, `crawl open`, `tail -n 1` | 35-63 | 37-67 |

`/admin/cluster` and the 100 busiest of `/admin/hosts` walk every host. On one node with two cores and 20,300 hosts, each takes 2 to 3 ms.

Single runs on the big relay: the dashboard loaded in 380 ms and a search took 107 ms. `hosts import` of 30,000 names, 9,000 of them new, took 1.0 s.

With 64 clients querying the big relay as fast as it let them (55 pages and 1,600 to 2,000 lookups a second), the feed's p99 in the median second was 35, 23 and 20 ms in three runs. In the quiet spell before each it was 25, 40 and 20 ms.

## Verification

Measured on one core of a shared 32-core Xeon virtual machine with SHA extensions, while other jobs ran. Ranges cover
all runs.

| Signature | Default build | `libsecp256k1` |
| --- | --- | --- |
| k256, key in the cache, in groups of 16 | 29-44 µs | the same |
| k256, new key | 84-105 µs | 58-59 µs |
| P-256 | 71-137 µs | the same |

| Parse, verify and re-encode, without the signature | Time |
| --- | --- |
| One op, 5.8 KB | 22-33 µs |
| 200 scattered ops, 440 KB | 4.5-5.8 ms |
| One record of 1 MB | 0.75-0.91 ms |

An export of 6 million records (1.9 GB) in random block order takes 10 s, 56 MB of heap and 0.6 GB of temporary files,
which were in the page cache. Without room there, each tree node costs one random read.

```sh
go test -run '^$' -bench . -cpu 1 ./internal/atproto/sig ./internal/atproto/verify
go test -run '^$' -bench . -benchtime 1x ./internal/atproto/export -records 6000000
```
