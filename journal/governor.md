# One governor for all that may enter the feed

## The problem
At 83d8e9e `surge` had a p99 of 19 s on idle machines. Three guesses limited a host beyond its own pace: a budget that rested at 2 GB/s over the number of consumers, a cap for each host of 750 MB/s over their summed *appetite*, in which one that wanted nothing counted 0.02, and a floor of 500 MB/s over their number. Parked commits and repository entries each had a copy with another constant.
The one measured signal, the consumers' delay, cut the budget by up to 30% at every report, though five reports show one queue. So it sawed ([separate machines](separate-machines.md)).

**Roofline.** The surge is 55 MB/s in and 300 MB/s out, and takes 6 of 18 cores. Nothing need wait. A drain's is whichever of cores and links is full first.

## The design
A delay of D says that the consumers have all that was let in before now − D. That is an acknowledgement, so `cluster/governor` works like a transport's congestion control: it keeps the best rate that was acknowledged, and corrects it by the queue. A repeated report then cuts nothing more, and the rate is back when the queue is gone. Each node's hosts, each flood, each node's entries and the leader's parked commits have one.

- **A step beyond what has been carried** is 30%, or 500 MB/s over the consumers if that is more. This guess is left, since nothing can measure a rate that has not been tried. It bounds the step, and no longer the rate. The floor of 1 to 10 MB/s and a host's own pace also stay: they protect hosts from slow clients.
- **Pings between the events** measure the rest of the way. A receive buffer holds up to 32 MB here, so the edge had seen prompt writes while consumers lay 1.5 s behind. One ping follows each MiB, at most ten a second.
- **Consumers count by measured bytes.** By the fixed weights, 2,000 narrow ones outweighed three of the whole feed, which could have been buried. Idle ones, replays that gain, and those that have lost 5 s while others keep up, do not count.
- **Hosts that return with a backlog** keep their own pace, but no longer with the priority of live ones. In the model that took live hosts from 4.9 s to under 1 s.

## In the model
`TestTheBudgetsFillWhatAnyCrowdCanTakeAndKeepItsQueueShort` draws 1 to 9 nodes, 20 to 10,000 consumers, 40 to 500 MB/s and reports that are 100 to 350 ms old. These are 60 seeds of the first version: the share of the capacity that was used, median and least, and the longest queue of any seed.

| The reports | Old budget | Governor |
|---|---|---|
| Are exact | 100%, 70%; 243 ms | 100%, 100%; 174 ms |
| Jitter by 120 ms | 24%, 7% | 100%, 100%; 192 ms |
| Have a hiccup every 2 s | 89%, 59%; 243 ms | 99%, 98%; 183 ms |
| Stand at 150 ms by themselves | 23%, 6% | 100%, 100%; 89 ms |
| Follow a capacity that changes | 100%, 84%; 289 ms | 100%, 100%; 290 ms |
| Are of a minority | 89%, 71%; 1.7 s | 100%, 98%; 0.94 s |

## What failed on the way
All of it concerned floods. A cap had kept them harmless by leaving the machine idle.

| Design | Outcome |
|---|---|
| A flood is like a backlog, and delay is measured at the write | On 4 cores shared with the simulator, others had 650 to 900 ms during the flood of 28 KB |
| Pings, and a lower target for a node as floods take more of it (4fa55d9c) | 140 to 230 ms there, at 40 MB/s where the cap gave 7.5. The two were not measured apart. But on 32 cores the flood of 1 MB began at the 143 MB/s that the first had proved, and others had 1.5 s |
| A governor for each flood | 0.46 and 0.57 s, on a busy machine |
| It also rises only in even steps, and stops at a queue of 130 ms (chosen) | 0.51 and 0.8 s there. The last three runs each had one stall, 6 to 8 s into that flood whatever its rate, with the generator as late. The simulator's consumers were then allocating 8 GB/s |
| The same, with simulated consumers that reuse their buffer | 57 ms there, but 365 on a quiet machine |
| A flood's first step goes by the true number of consumers | With one, 80 MB of records that swell came in at once, and delayed a post by 335 to 485 ms, against 33 to 43 at 83d8e9e. Counting at least ten gives 12 to 48 |
| That sharp stop also for the *predicted* queue | Entries missed the capacity by 62% in their model |
| A delay that stands by itself is learnt over 5 s, and one late report ends the large steps | As little as 8% and 70% of the capacity in the model |
| The peer's TCP window in place of pings | Not built. It ends at the first proxy, and its peak is unknown while a queue stands |

## Why small nodes wait with idle cores
The guess was the work gate. It now counts its waits, and in `nine-nodes` (worst p99 512 ms) verifying waited for 0 to 3% of the time, and nothing else at all. Its single slot is only for upkeep and replays.
The idle cores are on the wrong nodes. Of 200%, the leader used 172, and 192 in its worst second, the other voters 133 to 142, and the rest 107 to 116. Reading to seq took 85 to 98 ms on every node. So the gate's rule stays, and the cure is less work for the leader.

## A loss at the peak
A survivor of three dials 4,650 hosts. An intermediate certificate is now checked once, which saves one signature of three, and a handshake takes fewer turns at the gate. A dial then took 410 µs of CPU: 31% two signatures, 23% X25519 and about 27% the kernel. `BenchmarkDial` showed only 5% on a busy machine, where the profile says 13%.
So the roofline is 1.9 core-seconds for each survivor. For 99% of small hosts' commits to be within 2 s, all must be connected about 3.3 s after the kill, which takes two thirds of a free core.

Dials had half the weight of verifying, and rewriting took a fifth of what was left. With twice that weight, verifying waited for 60 to 70% of the storm. They are now equal, which leaves rewriting a ninth.

## H3 stays open
A governor sets a rate, and [H3](bugs/bug-H3-strangers-delay-everyone.md) is a matter of order: a new key or a move cannot wait for a release, and may not be overtaken by it. Any pause between a commit's chaining and its seq can cost it, whatever sets the pause. The case `K46` takes 2.9 s on 4 cores, and 3.1 at 83d8e9e. Only a resync's releases, which were already in steps, now follow the governor.

## Runs
One run each on a quiet machine of 32 cores, with frames of about 5.5 KB. Other changes landed between 83d8e9e and these, and the two were not run alternately. Figures are the worst-10-s p99.

| Scenario | 83d8e9e | cd72ac93 | 8d8778ae |
|---|---|---|---|
| `surge` | 18.8 s | 201 ms, and 85 for small hosts | |
| `fairness` | | 169 ms | |
| `floods` | | **1.5 s**, with the second design above | **365 ms**, over its limit, while the flood of 1 MB went out at 9 GB/s and more |
| `loss-at-peak`, ended at 62 s; all and small hosts | 1.8 and 4.1 s | 1.7 and **2.9 s**, at 648 µs a commit, with dials at twice the weight of verifying | **3.5 and 4.6 s**, at 703 µs, with equal weights. Which change did that, or whether the machine, is not known |
| `drain-crowd`, ended at 105 and 100 s | | **8.4 s**: the machine's host withheld 580 core-seconds, and the generator was 2 s late. That led to the rule for hosts that return | 554 ms, at 25,000 to 33,000 commits/s on 91% of the cores |
| `hang-ups`, `unfinished-frames`, `too-many-hosts` | | | 70, **320 and 304 ms**. In the last two the generator stalled as long, for 412 and 308 ms |

The other ten of `strangers` passed on 4 busy cores, `invented-hosts` only when it had them to itself. There `large-host` had 87, 101, 185, 458 and 784 ms, and 1.2 s with the governor deaf, so that machine proves little. `overload` on 32 busy cores carried 13,000 commits/s, with 1.2 s for small hosts.

On 4 busy cores, a drain under 53 consumers used 94% of its node's two, at 12,500 commits/s against 11,400 before. One behind a link of 2 Gbit/s filled 96% of it, with 0.7 s for the other hosts, against 99% and 1.3 s at 83d8e9e; but the hosts' own pace was most of that.

## What is left
[After a loss](after-a-loss.md) takes up the misses above, the hosts' own paces and the leader's share.

- A flood can prove a high rate with bytes that nobody wants or that are parked, and then change to wanted ones. It keeps that rate until the next report, about a quarter of a second. It can also park faster than before. Neither was staged.
- Slow clients with a tenth of the bytes hold a host to its own pace until they have lost 5 s.
- Hosts' own paces are never cut for consumers, so together they can bury them.
