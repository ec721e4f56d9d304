# Runs of the target

## Scaled down to one machine

`scenarios/target.yaml` has a quarter of the cores and of the rate, and all 10,000 consumers: nine nodes of 2 cores in three zones, 5,000 commits/s, frames of 5.6 KB, under TLS.
The simulator has the other 14 cores. The leader's zone is killed at 35 s, and started again at 60 s. Each row is one run.

| Commit | Machine | Worst 5-s p99 before the loss | Worst-10-s p99: all, small hosts, the worst class | CPU a commit | Verdict |
|---|---|---|---|---|---|
| 213f0750 | Shared with other work, at low priority; load average up to 117 | | Over a minute | | Cut off before one |
| 7f605c37 | Otherwise idle, but for 8 s of `perf` | 218 ms | 1.06, 1.75, 1.25 s | 2,101 µs | Clean |

- The goal of 150 ms without a fault is missed. The p99 stayed at 0.4 to 0.6 s for the half minute after the zone's return, which was not traced. No consumer had moved back to it by the end.
- Before the loss, consumers took 533 of 1,870 µs, scaled to 6,000 commits/s. Of that, 140 went on reading from them: a quiet simulated consumer pings five times a second, so that it finds a dead edge within 600 ms. That cost does not grow with the rate.
- Compressing took 213 µs, since each of three zones does it once.
- In the starved run the feed stood for half a minute. The logs show 17 calls for an election, and 25 times an edge closed all its consumers. Their handshakes may have kept it starved. That was not looked into.

## On separate machines

**The question.** One machine holds a quarter of the target, and there the goal of 150 ms is missed by nodes of 2 cores. Do nine machines of 8 cores carry 20,000 commits/s and the whole crowd, and do six?
What is full first: the leader, a maker of forms, the links or the disks? The relay alone needs 72 cores, so one machine cannot tell.
