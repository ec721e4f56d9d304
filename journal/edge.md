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

The goal was 0.25 CPU-s per GB. **It is missed on this machine.** `BenchmarkFanOut`, with the readers in another process:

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
| `writev` (kept) | 0.41-0.57 |
| `writev`, Reno in place of BBR | 0.48-0.53 |
| `writev`, at most 4 at once | 0.36 (one run); with at most 2 it fell behind |
| `writev`, all consumers on one tick of twice the length | 0.52 |
| `sendfile` from a `memfd` mirror | 0.57-0.87 |
| `sendfile`, Reno | 0.44-0.67 |
| `sendfile`, Reno, at most 2 at once | 0.26, and 106 ms behind at the end |
| `sendfile`, Reno, the edge on 2 threads | 0.22 (one run) |

The guess that `sendfile` would remove half of the cost was wrong. It does remove the clearing and the copy, but BBR then arms a pacing timer for most 64 KB pieces (28% of the time), and without
BBR the cores contend for the reference counts of the shared pages (38%). It wins only with both another congestion control and few cores, neither of which a relay should impose. It is kept in
`experiments/edge-sendfile`, and deserves a trial on a real network card.

## History is assembled from extents

The alternative was sealed segments in wire form, to be built if assembling could not reach 100,000 events/s. From stores in memory, `BenchmarkReplay` gives one consumer
301,000 events/s (125,000 under TLS), with one allocation of the event's size and one copy. So it was not built.

The cache is keyed by ranges of seqs that follow the order records, about 1 MB each. With 2 MB, and 4 MB of cache for each reader, forty laggards added 14.5 MB each to the
edge's resident memory, since the collector multiplies the heap; now they add 10 to 12 MB. Fixed windows of seqs were rejected on paper: they cut payloads in two, and 256 events can be 500 MB.
A range that runs into a cached one is cut short. The first version left the cut-off records in the plan, and a replay then failed when one of them began within a payload; the test that starts
replays ever earlier covers that.

Blocks that a reader has passed are dropped before those that one is about to read. With plain LRU, one fast reader would push out every slow reader's next block.

## The budget for history

A fixed rate is wrong on every machine but one. The budget grows by 15% every 100 ms, and falls by 30% when live events go out 8 ms later than usual, beyond their usual jitter. Its floor is twice the live rate for each
laggard, so that one who is an hour behind is live within an hour.

The first version took "usual" to be nearly the lowest delay seen. On a busy machine that blamed history for all noise: in `scenarios/laggards.yaml` the budget sat at its floor, about 340 MB/s, for 25 s.

## Too slow

"Behind by 10 minutes" would close every long replay, and "lag growing" would blame consumers for the edge's own budget. Slip adds the time that writes waited on the socket, and subtracts the log time
that they covered, never going below zero. It needs neither the head's time nor a clock shared with the sequencer.

## The tree

Edges are laid out by id: three roots, then three children each. Every source has a lower id than its follower, so differing views cannot make a cycle. Only the roots' children may fall back on the
stores; otherwise trouble in the stores would bring every edge to them.

`BenchmarkTree`, 200 edges in one process with a consumer each: the stores and the order log are read exactly 3 times for each batch. `BenchmarkMend`, mean of 5: the next event arrives 26 ms after the
parent dies or stops, and 600 ms after it goes on answering but stops moving.

A child asks only for the shards that its readers use. A root still reads whole payloads, since a payload mixes all shards under one checksum. So a root's link limits the feed, however it is
sharded; lifting that needs stores that filter.
