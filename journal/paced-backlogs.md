# Backlogs under paced polls, and three slow disks

*Quiet* is a machine of 32 cores without AVX-512 that ran nothing else, and *busy* one with a load of 50 to 90. Frames average 5 to 5.2 KB. Latencies are the worst-10-s p99.

## A backlog with default settings

**The problem.** Since [the fence needs a poll](fence-without-pongs.md), `paths/one-host` drained at 13,000 commits/s. A node could have 48 MB without a receipt, and receipts come once in 800 ms.

**Roofline.** 100,000 commits/s need 460 MB to wait for each poll. Any backlog also waits once for the last poll and its burst, about 0.8 s.

| Option | Outcome |
|---|---|
| Let old events pass on an earlier poll | Rejected. Only the host says that they are old, and a former host still has the key |
| Drop a batch's payload once it is stored | Rejected. A session that ends must store its batches again, so it would have to dial every host again |
| A fixed 512 MB for what waits | Built first. The governor starts a lone consumer at 640 MB/s, and hears of a queue after a second or two. By arithmetic that buries a link of 1 Gbit/s for 4 s and more |
| **Room that follows the bursts** (chosen) | It is four times the last burst if the leader and the consumers took that within 250 ms, and otherwise 1.3 times. In the model, other hosts then have 1.5, 1.7 and 1.0 s behind links of 60, 125 and 250 MB/s |

The room closes in an outage, and a backlog leaves the last 48 MB to live hosts. It comes out of intake's eighth of `--memory`: nothing up to 2 GiB, 170 MB at 4, and 512 from 8. At 4 GiB that leaves 245 MB, not 416, for slow frames and events that wait for lookups.

Two more things held it back. The window was resized at receipts, so once for each poll; it is now timed as batches are stored. And a host with all the accounts counted as a flood, which rises slowly. A host's part of the budget by its accounts is now no flood, which took the model from 333 MB/s to over 380 of 400. The window was the first guess there, and gained nothing in the model.

| Quiet, alternately; commits/s | 83d8e9e | 0543a276, with a trace |
|---|---|---|
| `paths/one-host`, overall | 55,800, 70,100, 68,400 | 41,600, 45,300, 45,300 |
| `bench` without its flag, overall | 54,900, 76,400, 74,600 | 52,200, 59,300, 61,500 |
| The same, steady | 60,100, 82,100, 78,000 | 66,900, 85,600, 80,200 |
| Its peak memory, MB | 1,669, 1,689, 1,639 | 2,226, 2,516, 2,387 |

The machine's host withheld CPU in the first pair. Both drains take about 2 s longer than they did: two polls to open the room, and the last one.

With 900,000 commits on the one host, 1165d25c then gave 58,000, 61,800 and 58,300 overall against 62,000, 73,100 and 73,500. The steady rates were 67,700, 69,300 and 63,800 against 66,300, 76,500 and 76,900.

### One host counted as a flood after all

A later trace of `paths/one-host` showed smooth reading that took 4 s to rise from 140 to 400 MB/s, with 5 of 8 cores idle. That fits the flood's governor, not the room: the host has only some of the accounts, and a flood rises as if it had ten consumers.

| In the model, with one consumer | MB in the first 4 s | Others' p99 behind 40, 60, 125 and 200 MB/s |
|---|---|---|
| Before | 435 | 1.08, 0.89, 0.82, 0.82 s |
| The true count of consumers, whenever polls are paced | 1,056 | **2.50**, 1.65, 1.17, 1.29 |
| **The same, only after they took a burst of 32 MB within 250 ms** (chosen) | 750 | 1.08, 0.89, 0.82, 1.23 |

With real processes on a busy machine, one pair gave 34,300 and 37,100 commits/s overall. On a quiet one the new program gave 53,800, 53,100 and 59,600, or 69,400 to 73,200 steady. The older programs were not run on that machine, so the change's own gain there is unknown.

## Floods, slow frames and the surge

Neither earlier failure repeated, and nothing was changed for them, so their causes stay unknown. Both had come from machines that stalled or shared their disk.

| Quiet, at 0543a276 | Result |
|---|---|
| `floods` | 50 and 65 ms. 83d8e9e had 39 in one run |
| `strangers/slow-frames` | 28 ms, and 38 on a shared machine |
| `surge` | 91 ms, and 101 for small hosts |

At 1165d25c all thirteen of `strangers` passed there, four at a time on 8 cores each, with 20 to 144 ms. So did `fairness`, with 24. On the busy machine the twelve that were run had all missed their latency, with the generator up to 160 to 780 ms late.

## The bad day's drain

A copy with 600,000 accounts and only the directory's outage drained at 11,700 commits/s on the quiet machine, whose host withheld 51 core-seconds. A trace showed the governors at 10 MB/s a node within 4 to 6 s, and at 10 to 12 from then on, so their memory is not the limit. Most edges were 100 to 600 ms late together. At the run's 1,700 µs a commit, that rate takes 19 of the 21 cores. That is an average which includes the outage, so it overstates somewhat; but the cure is a cheaper commit.

One late edge could still stop every backlog for good. Consumers that alone have held backlogs for 10 s are now passed over until they recover. A shorter wait was rejected: it would bury an edge that is only working off a queue.

## Three slow disks of nine

`slow-third` had 2.09 s on the quiet machine. Its disks serve ten syncs a second, in turn, and most voters have one. A trace showed this chain: 0.5 s until a writer gives up a store, 0.6 to 0.9 s to commit a new extent, and 0.5 s to commit the batch. Three things made it longer.

| Cause | Change | Its own gain |
|---|---|---|
| The probe of a slow disk took every other sync | A demoted node probes once a second | On virtual time, the median from 315 to 178 ms, and the worst p99 from a mean of 1.78 s (8 seeds) to 1.52 (12) |
| The verdict and each step of moves were commits in a row, and hosts went to the next node to fail | Moves are proposed while the verdict is on its way, and pass over a minority of shaky readers | Nothing on virtual time. With real processes at 2,000 commits/s (busy; slow disks or lossy links), a mean of 1.83 s against 2.08, and better in five pairs of six |
| New extents went to the other slow stores | They pass over a minority that has been late for 50 ms | No such extent in three runs (busy), against 14. The p99 was within the noise |

With all three, `slow-third` passed three times on the quiet machine at 1165d25c: 1.43, 1.66 and 1.63 s.

Keeping a slow store until its replacement is issued was not built. Its syncs would keep every commit at 1 s, which by arithmetic gains nothing.

## What is left

- **A drain under a crowd and paced polls has no quiet figure.** A smaller `drain-crowd` without its mirror and its flag had **2.5 s** on the busy machine, with the generator up to 374 ms late. Its bursts averaged about 19 MB a node, which needs none of the new room, but the older program was not run. The poll's 800 ms and the governor's target of 700 leave little of the 2 s, so try a lower target first.
- `overload` and `short-day` were not run again.
- Under paced polls a backlog takes 1 to 3 s longer than at 83d8e9e, and a node with `--memory` of 2 GiB or less still drains 60 MB/s at most.
- Hosts that return with a backlog are not sampled for their own pace. While most consumers are late, the large hosts of a very busy network therefore lose ground.
- A new extent needs a commit. A spare on other stores, in hand beforehand, would shorten the chain above.
