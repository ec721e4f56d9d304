# An edge with no consumers stays ready

## The problem

[On nine machines](target.md#with-the-windows-slack-following-most-consumers), a zone's loss made consumers 14 s late, while first receipts took 1.2 s at most. Samples of each node's metrics put it all on one edge.
That edge had been demoted 10 s before, so its consumers had left and its feed had stopped. It then got 1,000 of the lost zone's, and moved them at about a sixth of the live rate, with no queue at its cores.
Consumers never go back by themselves, so every restart or demotion leaves such an edge.

- A quiet consumer is told its progress every 10 s, so the crowd's cursors span 10 s of the log, or 1.1 GB. An edge with consumers has those records in its files, and took 1,111 more in a second.
- An idle edge fetches and renders them, beside the live feed. In a dump of its goroutines 358 pieces waited for room, and 54 for the stores.
- Live frames leave its memory after about 3 s, unrendered. It must then fetch those too.

[An earlier entry](cold-edges.md) made that catching up cheaper in CPU time, on one machine. That was not the limit here.

## The design

While the cluster has 100 consumers, an edge that has none follows the feed, and renders and files the records. It stops while it is demoted, draining, far, unhealthy or a second behind.

## Runs

These had the thin target: 100 M accounts, 20,000 commits/s of 5.6 KB, and 10,000 consumers. The machines had AVX-512 and were not chosen, and their hosts withheld up to 46% in 5 s.
Two nodes were restarted in the first seconds, which emptied their edges. At 25 s a zone with two voters, not the leader's, was cut off for 24 s. The rows are in the order of the runs.

| Program | Worst 10 s: all, small hosts, worst class | The emptied edges | Verdict |
|---|---|---|---|
| Idle edges (b9d83f63) | **18, 19, 22 s** | Late until the load ended | **Failed P4 alone** |
| They follow the feed (3e8595cc) | **7.7, 7.4, 19 s** | 600 quiet consumers still replayed after 25 s. Two other survivors were demoted, so first receipts took 6 s | **Failed P4 alone** |
| They render too (2646da84) | **2.5, 3.0, 2.5 s** | None of 3,922 replayed after 2.3 s. First receipts took 2.4 s | **Failed P4 alone** |
| Idle | **31, 31, 32 s** | Late until the load ended, with half of the cores idle | **Failed P4 alone** |
| They render too | 1.84, 1.97, 2.00 s | Their median consumers were on time within 5 s | Clean, by 3 ms |
| Idle | **22, 21, 25 s** | | **Failed P4 alone** |

A machine was lost before the third run with rendering. The first three runs took goroutine dumps during the loss.
Two runs with idle edges came before them, in search of the trigger. In one the crowd caught up by itself, and the run had 2.2 s from another cause. The other, with one link capped, had 6.7 s, and 18 for the worst class on an uncapped edge.

[A second reading](replaced-tests.md) then mended four faults, such as a paused spare that fetched all it had missed. This staging was not run again after that.

## What it costs

A spare takes the whole feed with its proofs, whatever the crowd reads, and so does its parent in the tree. At this rate its live work was about 0.3 cores. In a staged case, a node with an unused edge on links too narrow for the feed was demoted for them.

## What is left

- An edge that was restarted or demoted under 10 s before the loss is still partly cold. So is one whose few consumers name only accounts.
- Why it catches up so slowly was not found. In one run two stores served about 60 and 80 MB/s of history, nearly all from their disks, two reads at a time.
- Nobody judges an edge whose feed keeps up while its consumers fall behind, and shedding did not relieve the cold ones.
- Consumers pile up: 3,333 on one edge, beside edges with none.
