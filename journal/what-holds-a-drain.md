# What holds a drain

## The problem

On [nine machines](where-the-time-goes.md#with-shares-by-cores-and-first-sweeps-that-give-way) a backlog drained at 19,700 commits/s with 44% of the cores idle. An event took 175 to 510 ms from its read to its seq, and a sync 3 ms. [The bad day](bad-day.md#with-the-window) drained at 6,900. Nobody knew which limit held either.

**Nothing in the relay was changed.** Five rules were built, and none gained more than runs differ.

All runs are of 6b7cb91f with the trace in `experiments/drains`, on an EPYC of 32 cores that ran nothing else. They have frames of about 5.5 KB, TLS, `--plc-unlimited` and data in memory. `eight` is the bad day's nodes and its 260 live consumers. `nine` is the target on two cores a node, in three zones that are 2 ms apart. To starve a node, it was stopped for a third of the time.

## The trace

Each column is one run of a backlog of 400,000 commits, and each range is over its nodes.

| | `eight` | `nine` | `nine`, three starved |
|---|---|---|---|
| Commits/s | 21,900 | 26,200 | 18,500 |
| The window holds the intake | 69 to 99% of the time | 55 to 83% | 67 to 94% |
| The flight does | 0 to 6% | 18 to 38% | 3 to 30% |
| The stores' room does | 0% | 0% | 0% |
| Read, and waiting in the queue of hosts | 157 to 308 ms | 203 to 391 ms | 184 to 587 ms |
| From there until verified and in a batch | 11 to 62 ms | 43 to 108 ms | 31 to 141 ms |
| Until stored | 10 to 18 ms | 20 to 34 ms | 18 to 47 ms |
| At the fence and the beat | 11 to 15 ms | 17 to 22 ms | 22 to 24 ms |
| Until the receipt | 22 to 27 ms | 54 to 81 ms | 31 to 52 ms |
| The weakest nodes are busy | 89 to 92% | 89 to 92% | 49 to 64%, of the 67% that they have |
| The others | 76 to 90% | 72 to 76% | 56 to 85% |
| The latest consumer's mean delay: on the weakest; on the others | 209 to 296; 62 to 117 ms | 120 to 168; 108 to 117 ms | 128 to 247; 85 to 121 ms |

- **The time from read to seq is no trip.** Half to three quarters of it is the queue of hosts, which reads up to 6 MB ahead and is always full in a drain. At the nine machines' 12 MB/s a node, that alone is 500 ms. Their flights stood near the floor because an unused flight shrinks. So "the intake waited for receipts" was a wrong reading.
- **The window holds, and it follows the weakest edge, whose cores are nearly full.** In `eight` those are the nodes of two cores. They read as many hosts as the others, and are the tree's roots since they do not vote.
- **In most runs the rate swings by a factor of two to four,** within seconds. The weakest edge works its queue off in the troughs, so they cost little.

## The roofline

`eight` costs 810 to 870 µs a commit, on 21 cores. No rule of the window can gain more than the weakest nodes' idle time, 6 to 15%. With all work spread perfectly it would gain a fifth. Beyond that only a cheaper commit helps.

## A machine's first run is a third slower

| `eight`, commits/s | First run | Later runs |
|---|---|---|
| A new virtual machine | 13,000 | 20,200 to 22,200, with the rules below |
| One on which 48 GB had been written to memory and deleted | 20,100 | 21,900, 20,600 |
| Another such, whose host withheld more | 18,700 | 19,500, 19,400 |

The nodes looked as busy in the slow run, and its rate rose from 8,000 to 18,000 as it went on. The likely cause is that the host backs each page at its first touch. That was not seen from the host's side.

It misled this work once: a deeper window seemed to take a drain from 13,400 to 20,900, and was only the second run. The nine machines were new too, and so was the page cache of each long run. How much of their figures that explains was not measured.

## What lost

Commits/s, and the consumers' lag at p99 in ms. The first three rows ran in turn, and each of the others is one run on another machine.

| Rule | `eight` | `nine`, three starved |
|---|---|---|
| None | 20,100, 21,900, 20,600; 538, 560, 493 | 20,700; 499. On the other machine 18,500; 413 |
| The latest consumer's whole delay is the acknowledgement, and adds to the depth | 19,600, 21,200, 20,500; 547, 486, 486 | 16,500; 528 |
| That, 180 ms deeper, and with slow first sweeps | 21,300, 21,500, 23,300; 646, 534, 669 | 20,100; 544 |
| A depth of 500 ms, not 200 | 22,200; 826 | 19,000; 752, on a third machine that had 16,500; 605 |
| A node takes in no backlog while its own edge is 150 ms late | 20,200; 339 | 17,300; 323 |
| An edge that stays half as late again as the median gives up consumers | 22,200; 554, with 293 moves where others had under 110 | 19,500; 490, with 755 where others had none |
| First sweeps at their lowest pace | 20,900; 506 | 19,200; 480 |

- **The whole delay.** The window counts only a quarter of the latest consumer's first 360 ms, so it takes a growing queue for speed. In a model with one weak edge of steady speed, counting all of it halved the queue's p99, from 989 to 494 ms. Where speeds wander, every variant in that model traded the queue for the rate about alike. So did the real nodes.
- **Yielding** has the shortest lag, and is worth a second look. It gains no speed, since the weak node must read its own hosts in the end, and it makes those wait for all others.
- **Moving consumers** leaves a weak edge its fixed work: the whole feed, its JSON, and its share of hosts and copies.

## Beside that

Two runs of `eight` failed P4 for one consumer, one of them with no rule. Their longest lags were 2.2 and 3.1 s. Three more runs traced the late consumers, and had up to 1.7 s. In each the latest was a consumer of plain records on the same edge, which waited for its socket for half of the time. By its place it is the simulator's witness of records, which checks every CID. So near 20,000 commits/s that consumer is probably the simulator's limit.

## What is left

- **The nine machines' idle 44% was not reproduced.** Starved nodes explain a part: beside three, the others idle for up to that long. A run there with the trace would tell.
- **The bad day itself was not traced,** so its stall of 3 s and its 7.7 GB of exports stand.
- A node's share of hosts, copies and the tree does not go by its cores or its speed. That is the fifth that spreading could gain.
