# A Raft log of whole frames, measured

## The problem
[shape.md](shape.md) sends frames around consensus on the strength of arithmetic. The price is a second durable step and a read path that assembles, so the simpler design had to be run.

## Method
`experiments/wholeframe` patches the relay so that a batch's payload travels in its Raft entry. Ingest, verification, the fence, the state machine and the edge are the product's,
and `driftsim` drives and checks both alike. Its README lists what it was given (three voters at most, almost no copies, large windows, edges that read their own replica) and what it is spared
(freeing disk, keeping history over a restart, repair).

Two things had to change beyond the plan:
- The Raft library drops a proposal beyond a limit of uncommitted bytes, and a dropped proposal ends the term. Twelve ingest nodes can have more than that in flight, so the leader needs a window of its own.
- The product syncs its state after each 16 MB of entries. With frames in them that is every 3,000 commits, so it became 256 MB. The log is held in memory, so this costs memory.

## On loopback
```sh
bin/driftsim run experiments/wholeframe/loopback.yaml --relay-bin bin/driftwood    # then bin/driftwood-wholeframe
```
Three nodes with `GOMAXPROCS=4` and one disk between them, on a 32-core Xeon VM shared with other work. Frames averaged 5.0 KB. A backlog of 150,000 commits, then 6,000/s for 10 s.
The runs alternated, and the checker was clean in all six.

| Run | Design | Load average | Steady drain, commits/s | CPU µs a commit, draining | CPU µs at 6,000/s | p50 ms | p99 ms | Largest node |
|---|---|---|---|---|---|---|---|---|
| 1 | Product | 104 | 18,700 | 350 | 639 | 27 | 84 | 1.4 GB |
| 2 | Whole frames | 152 | 15,200 | 472 | 534 | 38 | 296 | 2.6 GB |
| 3 | Product | 188 | 15,600 | 397 | 554 | 58 | 193 | 1.5 GB |
| 4 | Whole frames | 158 | 12,500 | 486 | 545 | 36 | 101 | 3.0 GB |
| 5 | Product | 134 | 19,100 | 344 | 568 | 61 | 195 | 1.6 GB |
| 6 | Whole frames | 110 | 20,900 | 318 | 507 | 20 | 47 | 2.6 GB |

At that load the ranges of rate and latency overlap, and loopback has no link that a leader could fill, so these runs choose nothing. They show that both designs work, that whole frames
took a little less CPU at 6,000/s in each pair, and that they took nearly twice the memory.

## On separate machines
Release builds on 2-core virtual machines, run side by side on groups that were swapped between runs; the method is that of
[first-release-runs.md](first-release-runs.md). On twelve machines the whole-frame design had three for its voters alone, to keep the leader free, and the product's voters also read and stored.

| Machines | Design | Drain, commits/s | p50 at 6,000/s, ms | Worst-10-s p99, ms |
|---|---|---|---|---|
| 3 | Product | 12,100; 11,500; 15,300; 11,800 | 26; 28; 24; 22 | 90; 93; 52; 320 |
| 3 | Whole frames | 9,400; 8,800; 8,700 | 34; 23; 35 | 242; 120; 611 |
| 12 | Product | 36,500; 32,800; 28,900 | 36; 30; 34 | 79; 53; 72 |
| 12 | Whole frames | 11,000; 6,200; 7,900 | 39; 45; 32 | 168; 166; 178 |

**The product stays.** Whole frames do not grow with machines, as calculated, and they stop near 9,000 commits/s, below the 13,000 to 45,000 that the arithmetic allowed.
The guess that was wrong is that one durable step would at least buy lower latency at 6,000/s. It did not: that is two thirds of its capacity, so its leader is already queueing.
At low rates it may well be quicker; that was not measured.

Two earlier runs on three machines, one of each design, ended with the checker missing events from the first moments. In the one that was examined the relay had sequenced them all. A simulated
consumer had reconnected before its first event, with no cursor, and so had asked for the live head. Those runs are left out of the table.
