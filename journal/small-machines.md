# What small machines showed

## The problem
The first run on separate machines, five all-role nodes of 2 cores, delivered 2,475 of 6,000 commits/s with a p99 of 36 s, at 1,720 µs of CPU a commit.
One node on a large machine had drained 19,000/s at 205 µs. Nothing was lost.

## What it was
Profiles were flat, and little of the time was verification.

| Finding | Evidence | Change |
|---|---|---|
| Fresh memory is dear on these VMs, whose host takes free pages back | Touching 7 GB for the first time took 20 s; `pwrite` into the page cache was 16% of a node's time | Written extents leave the page cache, and live reads come from the store's memory |
| The cost is by the batch, not by the event | Five nodes closed up to 1,250 batches a second of 5 events each, and each batch costs three syncs, an entry on every voter and three reads | The gap between batches is 4 ms for each ingest node, up to 20 ms |
| Lookups of new accounts | 23% of the leader's time, of which 5 points were a square root in parsing each key | Keys are checked when used. `--directory-mirror` replaces lookups by a bulk import |
| Every voter wrote two rows an event | Applying and decoding took about a quarter of a follower's time | Write-back and packed rows (`account-state.md`) |

With the first three changes, and the data on a plain disk in place of a loop device, the same five machines carried 6,000/s at 907 µs a commit and a worst p99 of 541 ms. They were not measured one at a time.
Touching all memory beforehand was tried, and did not help.

## At the full load
- **Asking the leader for its status was quadratic.** Each node's metrics asked for it, and each answer walked 30,000 hosts. With 65 nodes scraped together that was 47% of the leader's time,
  and one consumer's p99 jumped from about 100 to 240 ms every other second. The first guess, the state's write-back, was wrong: it was already limited to 2,048 rows.
  One count is now shared by all who ask at once.
- **One slow pair of machines spoils a p99 over 300 consumers.** In the first run, four consumers on one edge and one reader machine fell minutes behind, while the others were live.
  Which of the two was slow was not found; both were taken out, and that run was stopped without a verdict. A real consumer would have been closed after slipping ten minutes.

## The bad day
The first run was stopped without a verdict, after showing three things.

- **Repair starved behind replays.** Forty laggards kept every store's queue of bulk reads full, and a destroyed store's copies came back at about 5 MB/s on each store that fetched them: 8 of 31 extents
  were still short after 130 s. Repair now has a queue of its own at the store that is read.
- **Six stores cannot feed forty laggards on forty edges.** They gave about 530 MB/s in all, and the laggards needed 1,200 MB/s just to keep pace. The guess that the edge's cache would
  share their reads was wrong for the plain reason that each was alone on its edge. The second run had 28 stores.
- **After the power cut, the consumers all landed on a few edges:** 138, 62 and 41 on three of the 48. Those gave each consumer about 1,000 events/s, and their lag held the backlog credit at its floor.
  The second run set `--max-consumers 9`. An edge could shed consumers by itself when it lags and has far more than its share, but a consumer that knows only that edge would then be locked out, so it was not done in haste.

The second run kept every promise, and showed a fourth thing, which `drain.md` takes up. **The backlog credit cannot protect a crowd whose edges have under a third to spare.** It sat at its floor for the whole
drain, and the relay sequenced a steady 8,000 commits/s. The first consumer's rate fell from about 7,000 to 3,000 events/s over two minutes. The likely reason is that consumers which leave the ring spread out
and stop sharing reads, so the demand on the stores grows as they fall behind. Things to try: hold the drain to the live rate while most consumers lag; even out consumers between edges; and have an edge
keep its laggards together by slowing the front ones.

## Capacity
With 24 machines and the edge role on eight of those that also read and stored, the drain stopped near 50,000/s. Five of those eight had no idle time, most others were over half idle,
and the leader had cut the backlog credit to its floor because the edges lagged. With the eight as edges alone, the same machines drain 55,000 to 63,000/s.
Hosts are placed by their events, and not by what else a machine is doing; that is the next thing to fix for mixed roles.
