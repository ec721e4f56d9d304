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
