# The three failures whole, and the target

**The question.** Does the relay keep its promises through an hour's backlog on 30,000 hosts, and beside forty consumers that are six hours behind, with default flags at a directory like the public one? Neither has had a verdict. The first writes 190 GB, and in both the crowd takes 0.7 to 2.7 GB/s from a relay that needs 50 cores or more, so one machine cannot tell.
The smallest clusters whose 24 GB of free disk hold the logs have fifteen and eight nodes. One run of each is decided on beforehand, and another only after a fix.

**The second question.** With the cures for full links, does `machines/target-thin` keep 2 s three times in a row on nine machines that are not chosen, and how fast does `machines/target-restart` drain?

**No run with a verdict lost an event or gave a wrong one.** The hour's backlog and the re-fetch are clean. The forty laggards leave the live consumers within 2 s, but both runs failed in their opening drain. The target is missed in every run.

The relay's machines were virtual, with 8 cores (AVX-512 IFMA) and 32 GiB, and were not chosen. All their traffic passes a tunnel that is full at about 380 MB/s. Frames averaged 5.6 KB. *Withheld* is the share of CPU time that a machine's host did not give.

## How the failures were staged

The directory was 100 ms away, had five operations a second of its own, and allowed 500 requests for `/export` in five minutes. The relay made at most 480.
The simulator had made those operations only during the load, so no opening backlog had met them. It now makes them throughout.

The two large runs began with 15 M identities, as a relay would after a restart. They were imported beforehand, with `--directory-mirror --plc-unlimited`. The runs themselves had neither flag, and the default retention.

| Scenario | Unlike the real thing |
|---|---|
| `machines/hour-backlog` | No new commits come while it drains. The relay had not swept its hosts before |
| `machines/six-hours-behind` | The six hours are thinned to 400 commits/s, which is 8.6 M and not 130 M. The relay had sequenced them in the quarter of an hour before. Stored files were dropped from the page cache every 5 s |
| `refetch-crowd-default` | One node. The crowd leaves with the load, so only one app gets all of the 2 GB |

## An hour's backlog

**Clean, in 22.0 M events, but the drain took 39 minutes.** The generator was 12 ms late at p99. The consumers were 0.6 s behind the first at p99, and once 16 s. The largest node had 4.6 GB. At 6,000 commits/s afterwards the worst 10 s had 1.05 s.

All fifteen nodes were killed three times in the drain. The first kill was the scenario's, and the others brought in fixes, so this is no run of one program. All 30,000 hosts were connected 6, 9 and 9 s after the starts. One node was also down for a minute, through a slip in a script.

| Minutes | Program | Commits/s | What held it |
|---|---|---|---|
| 1 to 13 | 3e0c8341 | 7,900 | [A herd on one edge](bugs/bug-0.8-scale-01-a-herd-holds-the-drain.md), and [nine nodes at their trickle](bugs/bug-0.8-scale-02-a-backlog-that-needs-no-poll.md) |
| 14 to 18 | 1d3d0877, with half of the first fix, and the second on half of the nodes | 9,900 | The herd's second cause |
| 19 to 39 | 1d3d0877 with both fixes | 10,700, and at most 15,000 | Probably starved edges with a few consumers |

Those rows differ by the other changes between the two commits too, and by the machines' luck.

## Six hours behind

| | 3e0c8341 | 8558069a |
|---|---|---|
| Live p99 of each 10 s before the forty joined | 1.06 to 1.16 s | 1.11 to 1.24 s |
| The same afterwards | 1.07 to 1.62 s | 1.09 to 1.26 s |
| The worst 10 s of the worst class | **6.1 s** | 1.6 s |
| The largest node, before and at most | 4.2, 4.6 GB | 3.4, 4.3 GB |
| Half of the forty had caught up, 36, and the last | 213, 301, 669 s | 249, 381, 1,100 s |
| The opening drain | 9,500/s | 10,600/s |
| Wide consumers over 2 s behind the first in it, at p99 | **One, by 5.0 s** | **Nine.** The five that the report names had 2.8 to 4.1 s |
| Withheld from the worst machine while they replayed | 32% | 52% |
| The generator's lag at p99 | 12 ms | 20 ms |
| Verdict | **Failed P4, in the drain** | **Failed P4, in the drain** |

- **Laggards add about 0.1 s to the live p99,** where the goal is 20 ms. In the first run they filled edges' links. The 6.1 s were one consumer's, on such an edge. Its own machine lacked up to half of its time for a minute. The scenario has no limit for single classes.
- The 36 that read records got 36,000 to 121,000 events/s in the first run. The four of the whole feed got 17,000 to 21,000, and none reached the head under the load. In the second the slowest got 10,500. History then [yielded too much](#what-stands-in-the-way), which later commits address.
- **At the full rate, six hours would take those four 2.4 to 8 hours.** That is arithmetic.
- **The lag in the drain was not traced.** The second drain closed 648 consumers, and one that comes back is a replay, with the least claim on its edge. The record has no times for single consumers.

## A re-fetch of 2 GB

The first and last runs had 14 cores of a machine that other work shared. The generator was 53 and 71 ms late at p99.

| Program | Run | Worst 10 s | Memory, MB | Verdict |
|---|---|---|---|---|
| 3e0c8341 | The gap at 40 s, as in `refetch-crowd` | 1.02 s | 1,068 to 1,501 | **Failed** its 256 MB of growth alone |
| 757af4d7 | The same, on four machines of 8 cores | | About 1,050, to 1,440 to 1,490 | Ended after the load |
| 757af4d7 | The same with a repository of 1 MB, on four more | | About 1,050, to 1,400 to 1,430 | The same. One machine lacked over half of its time, fell 40 s behind, and had 1,760 |
| c9d22b18 | The gap at 70 s, on three such machines | | | None: stopped after 14 minutes |
| 8558069a | The gap at 70 s | 1.00 s | 1,370 to 1,528 | **Clean** |

**The first run's rule measured the first segments,** as [`refetch`'s once did](refetch-and-strangers.md). The repository costs about 50 MB of that growth. So the gap now comes later, with the same limits and the same 80 s after it.

The three that were stopped had 14 GB free. A host's records wait once it has used half of its share of the disk, which was 1.8 GB, so the last tenth came at 10 to 40 records a second. The manual has that rule.

## Where the time goes

| | The hour, minutes 19 to 39 | Six hours: the drain | The forty replay | `target-restart`: the drain |
|---|---|---|---|---|
| Program | 1d3d0877 with both fixes | 8558069a | 8558069a | 8558069a |
| Took | 39 min in all | 817 s | 1,100 s | 141 s |
| The limit | 13 min | 470 s | 320 s | 49 s |
| Half were done, nine tenths, and the last | 39.1, 39.3, 39.4 min | | 249, 381, 1,100 s | 124, 140, 141 s |
| Computing: the relay | 19% | 29% | 35% | 33% |
| Sending: the kernel and the tunnel beside it | 9% | 11% | 13% | 16% |
| Waiting for a disk | 1% | 2% | 3% | 4% |
| Withheld; from the worst machine | 11; 33% | 11; 32% | 12; 52% | 12; 64% |
| Idle | 59% | 47% | 37% | 36% |
| A node's link, in; out | 70; 150 MB/s | 74; 219 | 84; 229 | 96; 128 |
| From reading an event to its seq | 876 ms | 956 ms | 535 ms | 365 ms |

The first two limits are the links', at the 213 and 165 KB that the nodes sent for each commit. The third is 64 GB through one connection at 200 MB/s, and the last is [as before](where-the-time-goes.md). The third column's shares are of the 7 minutes under load.

**With default flags the machines mostly wait, for the latest consumer of the worst edge.** Events come in a burst at each poll, and the window lets a burst grow only while that consumer reads it within 600 ms. A starved machine uses much of that by itself. So a drain gets under twice the live rate, and with new commits coming an hour's backlog would take about 75 minutes.
To let bulk flow evenly between polls is [the untried remedy](bugs/bug-0.8-scale-02-a-backlog-that-needs-no-poll.md#the-fix). The drains have no tail. The last laggards were last because they read about eight times the bytes.

## The target

One import by 04992419 took under 11 minutes, and each run began from a copy. **One voter's host withheld 57 to 64% of its time in every run.**
In `target-thin` the leader's zone was cut off after 61 to 76 s, killed 10 s later, and started again a minute after the cut. Figures are worst-10-s p99s, in seconds. All failed P4 alone.

| Program | All, small hosts, the worst class | Voters lost | Withheld from the next worst survivor | The generator's lag | Oldest event in no segment: at the cut, at most, at the load's end | All copies back after the return |
|---|---|---|---|---|---|---|
| c9d22b18 | 1.84, 1.48, **2.12** | 2 | 10% | 0.06 | 42, 87, 82 | 27 |
| 04992419 | **59, 37, 72** | 1 | 20% | 0.01 | | |
| 5656ff12 | **36, 37, 50** | 1 | 28%, and 56% at the cut | 0.01 | 26, 94, 41 | 27 |
| 5656ff12 | **3.1, 2.8, 3.8** | 2 | 9% | 0.02 | 59, 75, 27 | 40 |
| 5656ff12 | **4.8, 3.2, 5.5** | 2 | 15% | 0.02 | 48, 120, 42 | 50 |
| 14580b9a | **10.6, 2.2, 22** | 2 | 20%, and 32% in the cut | 0.05 | 38, 95, 29 | 27 |
| 14580b9a | **6.4, 6.3, 8.7** | 2 | 40% | 0.02 | 70, 92, 69 | 55 |
| 14580b9a | **29, 29, 30** | 2 | 24% | 0.02 | 52, 82, 23 | 37 |

**The last two figures are one consumer's,** the witness of records, which parses every message. It began to lag before the cut, while the host of its own machine withheld about half of its time. The other classes had 3.6 to 3.7 s, and 1.9 to 2.8 s.

In the third runs of 5656ff12 and 14580b9a the lead had left that zone 8 and 12 s before the cut. A first try of c9d22b18 has no verdict, since the coordinator of the hour's backlog dismissed its workers.
Before the cut the p99 of 5 s was mostly 0.2 to 0.8 s, and at best 122 ms. So the goal of 150 ms is missed too.

| `target-restart` | The drain: overall, steady | Of that, asking to crawl | Oldest event in no segment, at most | A cut of 40 s |
|---|---|---|---|---|
| 8558069a | 25,510, 35,149/s | 72 of 141 s | 113 s | Two voters: **the feed stopped,** for [a slow voter](bugs/bug-0.8-scale-03-slow-voter.md) |
| 14580b9a | **18,920**, 26,699/s | 101 of 190 s | 82 s | One voter: **3.9 s**, with the generator 0.78 s late |

So one drain of two reached 25,000/s overall. Whether the program or the machines made the difference is not known: in the second, another machine lacked 28% of its time. Segments were back within 35 s soon after each drain.

### What stands in the way

- **The loss itself takes 1.8 to 3.7 s in `target-thin`.** In the first run a new leader led after 0.3 s, and the zone was declared down after 0.6 to 0.9 s. Its 7,400 hosts were dialled by 1.9 s, and meanwhile trips took 0.3 to 0.6 s with flights of 4 MB.
- **With two of five voters gone, every commit waits for the slowest survivor.** The 3.1 s came 9 s after the loss, when one such voter's disk stalled.
- **Starved voters took the lead in turn.** The run of 50 s had five terms in 9 s, and delivered 2,000 to 4,000 commits/s meanwhile. From f35f1412 on they stand last.
- **A wide consumer that has fallen behind gains little.** In that run history gave a shard's consumer 8 to 13 MB/s, where the shard grows by 12, while copies took 274. caaa1a0a puts history first, but one such consumer was still 22 s late afterwards.
- **Large hosts fall behind on starved survivors.** The 10.6 s were theirs: small hosts had 2.2 s, and the median was 0.5 s. Trips took 260 to 610 ms, with a third of the sound machines' cores idle. That the flight held them is inferred.
