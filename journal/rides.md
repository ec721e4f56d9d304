# What further nodes cost, and sweeps that ride on the beat

## The problem

[Three nodes take 753 to 824 µs a commit, and nine 1,345 to 1,516](release-figures.md) at a worst p99 of 162 to 202 ms. The goals are half of 83d8e9e's on three, or about 640, then 1.4 times that on nine, and 150 ms.
Runs here are `nine-nodes` cut to 600,000 accounts, 20,000 or 28,000 hosts and 26 to 50 s, with frames of 5.6 KB. They ran ahead of other work on a shared machine of 32 cores with AVX-512 IFMA. The share that its host withheld was not taken, so **only the counts are firm.**

## The roofline

`experiments/roofline/crowd` does what this crowd needs at the real pace, every 40 ms, with the relay's libraries: reading frames under TLS, packing, three synced copies, a synced log on each voter, one packed copy and the JSON for each node, each compressed form once, and a write to each of 300 consumers.
It is one process on 18 cores, and no node waits for another. It has no answers, heartbeats, verifying or state.

| Nodes | µs a commit, three times 4 s | KB sent a commit |
|---|---|---:|
| 3 | 276, 289, 283 | 140 |
| 9 | 392, 382, 378 | 178 |
| 18 | 508, 493, 501 | 222 |

[Verifying](roofline.md) adds 20 µs with warm caches. So the floors are about 300, 400 and 520 µs, over twice the earlier arithmetic, and nine nodes' floor is already 1.33 times three's.

## What a further node costs

The floor rises by 13 to 17 µs a node. In 10 s of `perf` on nine nodes, the leader took 247 µs a commit, four nodes 164 to 171, and four 94 to 121. By their number those are the other voters and the rest.

| Part, of 1,354 µs | µs |
|---|---:|
| Sending and receiving between nodes, but for Raft's sending | about 200 |
| Applying, reading and writing back accounts, and Pebble | about 190 |
| Compressing and JSON | 144 |
| Raft's loop, messages and log | 111 |
| Writing to consumers | 105 |
| The scheduler, its monitor and growing stacks | 103 |
| Sweeps at their readers, with handshakes | 67 |
| The collector | 51 |
| Verifying | 51 |

Nodes sent each other 11,500 messages a second and 78 KB a commit: 34 down the edges' tree, 25 as shared forms, and 17 to and from stores.
**Raft's were 4,400 of those messages, where beats and heartbeats need 400.** First sweeps last for the whole scenario, at 25 hosts a second for each reader. Each made the leader confirm its term, and then commit an entry that five voters synced.

## The tail

It is mostly there before the first consumer has the event: that p99 was 136 ms, of 158 for all. The leader's two cores were 74% busy, and on eighteen nodes its one core 94%. Bursts come on top:

- Its collector runs every 2 s, for 100 to 230 ms.
- Each reader began a second's sweeps at one moment.
- Its tasks take 85 ms of each second, half of that in fetching every host's report.

Their shares of the tail were not measured apart.

## The changes

| Change | Its own effect |
|---|---|
| A sweep's last entry waits for the next beat, and shares its round | Raft's appends and answers fell from 1,700 to 2,000 a second to 440 to 510 |
| A read of up to 62 accounts takes that beat's commit as its proof of leadership | Raft's other messages fell from 2,250 to 2,430 to about 925. As many hosts were swept |
| A reader looks for due sweeps in ten parts a second | Not measured apart |
| The leader's walk of the hosts copies no report | Its part went from 7 µs on nine nodes to 4 on eighteen, with as many hosts. One profile each |

A small sweep takes up to two beats longer. So that this slows no others, a reader may have 16 small reads waiting, which is one page. An idle relay waits for nothing.

## Results

Before is 2a450f50. Both programs counted their messages, and the first run after on eighteen nodes was also profiled and traced.

| | CPU a commit, µs | p50, ms | Worst-10-s p99, ms |
|---|---|---|---|
| Nine, before | 1,176, 1,181 | 56, 55 | 214, 154 |
| Nine, after | 1,141, 1,007 | 52, 47 | 126, 103 |
| Eighteen, before | 1,540 | 135 | 534 |
| Eighteen, after | 1,496, 1,520 | 93, 163 | 354, 694 |

That is too few runs, on too busy a machine, to show a gain in time. On eighteen nodes one run was better and one worse. Three nodes were not run.

## Not kept

- `GOGC=250`: marking went from 44 to 32 µs or less, the largest node from 1,281 to 1,751 MB, and the worst p99 from 205 to 175 ms, in one run each of different lengths. A p99 needs the leader's collections shorter, and not only fewer.
- Fewer sweeps a second would move their cost out of the measured minute, and save nothing.

## What is left

**No goal is shown to be met, and no figure is within twice its floor.** The whole scenario was not run again.

- A crowded leader should shed work. On eighteen nodes it answers 430 sweeps a second, since their rate is per reader, and it still serves consumers.
- A sweep of a small host makes three calls to the leader. One would do.
- A child edge takes 5.6 KB a commit unpacked, and makes the JSON again.
- Every edge files its renderings. That took 6 µs in one profile and 141 in one of eighteen nodes, nearly all in the kernel's first touch of new pages. Writing around the page cache would avoid it.
- The beat of 40 ms still costs three nodes [about 20 ms of p99](cost-of-a-commit.md).
