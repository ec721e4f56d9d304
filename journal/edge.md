# The edge: serving many consumers

Unless a figure says otherwise, it comes from one 32-core Xeon VM (Linux 7.3, BBR, `init_on_alloc`), over loopback, with events of about 5 KB.
Other work ran on the machine throughout (load average 12 to 26), so differences under 15% mean nothing.

## A consumer is a position

**Problem.** A thousand consumers that stop reading at different points must not each keep a 1 MB block alive.

**Options.** A write deadline would let a blocked consumer drop its block, but a timeout ruins a Go TLS connection. Copying every write into a buffer
of the consumer's own costs a copy of all 9.5 GB/s.

**Chosen.** One `writev` that never waits. If it stops within a message, the rest of that message (64 KB at most) is copied, the blocks are released, and only
then does the consumer wait. Under TLS each write is copied, 64 KB at a time. The rest of a larger message keeps its block, within 128 MB for the whole edge;
beyond that it is read again from the log, which works because the bytes at a seq never change. `TCP_NOTSENT_LOWAT` (256 KB) bounds the kernel's side. Raising it to 2 MB
did not change the CPU cost (0.48 and 0.50 s/GB).

**The price.** If that 128 MB is used up *and* the message expires meanwhile, the connection is cut within the message, with no error frame.

## CPU for 300 consumers

The goal was 0.25 CPU-s per GB. A goroutine for each consumer, calling `writev`, missed it. `BenchmarkFanOut`, with the readers in another process:

| Events/s | GB/s out | CPU-s/GB |
|---|---|---|
| 200 | 0.35 | 1.9 |
| 1,000 | 1.4 | 0.79-0.81 |
| 6,000 | 9.6 | 0.41-0.57 |
| 1,000, TLS | 1.4 | 1.7 |

At 6,000/s, `perf` puts 88% of the edge's time in system calls: 37% allocating and clearing socket pages, 12% copying, and 24% in TCP's transmit path, which on loopback includes the
receiver's side. At low rates the cost is about 45 µs a write, which is why writes are spaced by 70 µs for each consumer.

Tried, all at 6,000/s:

| Variant | CPU-s/GB |
|---|---|
| `writev` | 0.41-0.57 |
| `writev`, Reno in place of BBR | 0.48-0.53 |
| `writev`, at most 4 at once | 0.36 (one run); with at most 2 it fell behind |
| `writev`, all consumers on one tick of twice the length | 0.52 |
| `sendfile` from a `memfd` mirror | 0.57-0.87 |
| `sendfile`, Reno | 0.44-0.67 |
| `sendfile`, Reno, at most 2 at once | 0.26, and 106 ms behind at the end |
| `sendfile`, Reno, the edge on 2 threads | 0.22 (one run) |

The guess that `sendfile` alone would remove half of the cost was wrong. It does remove the clearing and the copy, but BBR then arms a pacing timer for most 64 KB pieces (28% of the time), and without
BBR the cores contend for the reference counts of the shared pages (38%).

A small C program then separated the causes: 300 sockets, 600 KB to each every 20 ms, one run each, load average about 57. CPU-s/GB:

| Writer threads | 2 | 4 | 8 |
|---|---|---|---|
| `write`, BBR | 0.41, too slow | 0.41 | 0.39 |
| `write`, Reno | 0.38, too slow | 0.43 | 0.42 |
| `sendfile` from one file, Reno | 0.23 | 0.32 | 0.37 |
| `sendfile` from a file for each thread, BBR | 0.25, too slow | 0.37 | 0.37 |
| **`sendfile` from a file for each thread, Reno** | 0.21 | 0.24 | 0.25 |

So copying cannot reach the goal here, and sharing can, if no two cores share a page. Writes every 33 ms with 2 MB unsent gave 0.36 for `write`. `MSG_ZEROCOPY` was not tried, since loopback
copies anyway. A trial of `vmsplice` was spoilt by a pipe that was too small, and shows nothing.

**Chosen.** Consumers at the head lend their sockets to a broadcast. Each round, a few writers each copy the new bytes into a fresh `memfd` and send it to their part of the consumers. The file is closed at
the end of the round, so there is no mirror to keep. A short write hands the consumer back to its own goroutine, which is the old path.

| `scenarios/fan-out.yaml` | CPU-s/GB | Worst 10 s p99 |
|---|---|---|
| 6,000/s, `writev` | 0.36 | 187 ms |
| 6,000/s, broadcast, Reno set on each accepted socket | 0.29, 0.29 | 118, 171 ms (a busier machine) |
| 6,000/s, broadcast, Reno set on the listener | 0.21 | 74 ms |
| 8,000/s, `writev`, alternating with the next row | 0.44, 0.47 | 103, 790 ms |
| 8,000/s, broadcast | 0.18, 0.21, 0.21 | 62, 61, 71 ms |

Changing the congestion control after `accept` did not stop the pacing: `perf` still showed 19% of the time in timers. A socket that began under BBR goes on pacing. Reno is set only on a loopback
listener, where there is no link; on a network the operator's choice stands, so the last 0.08 is a gain for loopback alone. At 1,000/s the broadcast gained nothing (0.69-0.71 against 0.62-0.63, both with pacing).

## History is assembled from extents

The alternative was sealed segments in wire form, to be built if assembling could not reach 100,000 events/s. From stores in memory, `BenchmarkReplay` gives one consumer
301,000 events/s (125,000 under TLS), with one allocation of the event's size and one copy. So it was not built.

The cache is keyed by ranges of seqs that follow the order records, about 1 MB each. With 2 MB, and 4 MB of cache for each reader, forty laggards added 14.5 MB each to the
edge's resident memory, since the collector multiplies the heap; now they add 9 to 12 MB. Fixed windows of seqs were rejected on paper: they cut payloads in two, and 256 events can be 500 MB.
A range that runs into a cached one is cut short. The first version left the cut-off records in the plan, and a replay then failed when one of them began within a payload; the test that starts
replays ever earlier covers that.

Blocks that a reader has passed are dropped before those that one is about to read. With plain LRU, one fast reader would push out every slow reader's next block.

## The budget for history

A fixed rate is wrong on every machine but one. The budget grows by 15% every 100 ms, and falls by 30% when live events go out 4 ms later than usual, beyond their usual jitter. Its floor is twice the live rate for each
laggard, so that one who is an hour behind is live within an hour.

The first version took "usual" to be nearly the lowest delay seen. On a busy machine that blamed history for all noise: in `scenarios/laggards.yaml` the budget sat at its floor, about 340 MB/s, for 25 s.

With a tolerance of 8 ms, and laggards counted in the pause between writes, forty of them took the worst second's p99 from 29 ms to 58 ms (and from 30 to 57 on a busier machine). With 4 ms, and not counted,
it went to 42 ms while they read, in both runs. What is left has no single cause: the mean sync goes from 0.8 to about 2 ms, and both nodes collect garbage several times a second.

**The stores' pacer had the same fault.** One sync over 15 ms in a period halved the rate, and seven good periods were needed to win that back. With live writes, on a machine at load 150, it sat at its floor, and a replay from three
stores ran at 29,000-35,000 events/s, warm or cold. The guess had been too little read-ahead. It now judges the mean sync of a period. Bulk reads also turn off the kernel's read-ahead, which was 8 MB here, while the next range goes
to any of three copies. Cold replays with no writes, alternating, in thousands of events/s: 112, 112, 141, 162, 52, 76 before, and 160, 181, 167, 152, 87, 144 after.

## Backlog credit

Credit began with no limit, and fell by 30% every 250 ms once most live consumers were 500 ms late. In `scenarios/drain.yaml` that was too late: 300 consumers were 3.5 s behind, and took 15 s to get back under 2 s (load average 90).
The readers' own socket buffers also hide lag from the edge.

Cutting sooner or harder would cost every drain its speed, also where few consumers keep up with ease. So only a cluster with a crowd on one edge starts at the floor, and its credit grows only while some ingest node uses all of its
share. The worst p99 became 1.47 s and 0.95 s (load 76 and 47). It cannot go much lower while the signal is "500 ms late".

## Too slow

"Behind by 10 minutes" would close every long replay, and "lag growing" would blame consumers for the edge's own budget. Slip adds the time that writes waited on the socket, and subtracts the log time
that they covered, never going below zero. It needs neither the head's time nor a clock shared with the sequencer.

## The tree

Edges are laid out by id: three roots, then three children each. Every source has a lower id than its follower, so differing views cannot make a cycle. Only the roots' children may fall back on the
stores; otherwise trouble in the stores would bring every edge to them.

`BenchmarkTree`, 200 edges in one process with a consumer each: the stores and the order log are read exactly 3 times for each batch. `BenchmarkMend`, mean of 5: the next event arrives 26 ms after the
parent dies or stops, and 600 ms after it goes on answering but stops moving.

A child asks only for the shards that its readers use. At first a root still read whole payloads, since a payload mixes all shards under one checksum, so a root's link limited the feed however it was sharded.

Now a store filters. It sums the bytes that it cuts from, and the reader compares that with the order record. An event that is left out keeps a 12-byte header, so seqs are found as before. Filtering alone would not do:
a root with three children of different shards needs their union, and deeper trees soon need everything. So an edge near the top that needs a small share assembles it itself. The share that is allowed halves with each level, which bounds
the assembling edges at 39 and the stores' output at 14.25 feeds. The price is one read of each batch by each such edge, however few of its events it gets.

## Details that left the manual

Afterwards an error is a message, and then a close with code 1008. Nothing before it is left out. A message of over 64 KiB may come in fragments, and if it expires among them, only the close's reason names the error. The relay never closes with 1000, which stops common clients for good.

After a close with 1001 (the node is stopping or overloaded) or 1011 (it cannot read the log), reconnect with your cursor. 1002 and 1007 answer a malformed frame and invalid UTF-8. A quiet stream is pinged every 25 s or sooner, and a busy one up to ten times a second. Your pongs tell the relay how fast you read, and it needs none.

In each [zone](../docs/zones.md), a few edges read the feed from the stores, and the others follow them in a tree. An edge takes in only what its consumers need, so giving each edge one [shard](../docs/consuming.md#shards) divides that traffic.

- With many consumers, an edge gathers its writes for up to 40 ms.
- An edge that has more than its share of the traffic, and delays a fifth of it, closes consumers with code 1001, so that they move: ten a second, or a fifth of a large crowd.
- An edge that is cut off closes all its consumers: after 600 ms if they can do better elsewhere, and otherwise after 10 s.
- For consumers that are behind, an edge keeps events in nameless files on its data disk. They take at most a quarter of the free room beyond 4 GiB, and an eighth of `--max-disk`. `du` does not show them.

## With the whole relay, before the broadcast

`driftsim run`, with the relay, the network and every consumer on the same machine. Other work held its load average at 55 to 140, so the latencies are upper bounds.
No run lost, repeated or reordered an event.

| Scenario | Result |
|---|---|
| `fan-out`, 2,000/s | worst 10 s p99 of 88 ms, and 445 ms in an earlier run; 0.51-0.65 CPU-s/GB |
| `fan-out`, 6,000/s (9 GB/s) | all delivered; worst p99 698 ms, with the generator itself 122 ms late; 0.56 CPU-s/GB |
| `laggards`, 1,000/s, the stores' files dropped from the page cache twice a second | all forty live within 20 s; 9 MB each; p99 of 50-77 ms in the 20 s before, and 134, 76, 84, 73 ms in the 5 s windows during |
| `laggards`, 1,500/s, twice, the machine saturated | all forty reached live, but only once the load had ended, 30 s later; p99 of 160-200 ms just before, and up to 454 ms during |
| `stalled`, 1,000/s | worst p99 158 ms; peak memory 795 MB; the ten stalled readers each got `ConsumerTooSlow` |
| One replay, files dropped from the page cache | 73,000, 78,000 and 126,000 events/s; first event after 18-38 ms |
| One replay, warm | 117,000-186,000 events/s; first event after 12-15 ms |
| 14 edges, 13 of them in turn killed, paused or cut off | worst p99 1.5 s, where a pause came soon after a partition; otherwise about 0.6 s for a pause and 1.1 s for a partition |

The figures of 33520e3 are in [first-release-runs.md](first-release-runs.md).
