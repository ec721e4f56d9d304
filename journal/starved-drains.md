# Drains and losses on starved machines

## The problem

[The window](one-window.md) kept consumers live, and left four misses.

- On [nine machines](where-the-time-goes.md#with-the-window) a drain fell from 16,200 commits/s to 11,400, with a third of the cores idle. The bad day's fell to 7,000.
- With default flags, hosts that had caught up saw 2.05 s.
- A drain that filled the links to all edges missed 2 s in some seeds.
- On starved cores the rush of dials made all hosts late, and a lost zone cost up to 1,950 further reconnects.

Each node logged its stages, its window and its classes of work four times a second. That patch is not kept.

## The causes

| Seen | Cause | The rule now |
|---|---|---|
| On nine machines the window stood at its trickle while every edge with consumers was prompt | A demoted edge with none was 1.7 s behind the feed | An edge's lag counts only if it has consumers |
| An edge that was 1.5 s late reported 2.6 s | Where it assembles the feed, a consumer's delay counts from the order, and the feed's lag was added to it | The larger of the two counts |
| Every flight stood at its floor of 4 MB | One trip over the quickest ever and 80 ms shrank it, and on starved machines most are | It shrinks only after a second with no prompt trip |
| Under paced polls a burst took up to 2.7 s in the model | The end of a start's quick polls passed for consumers that were four times as quick. And an early burst raised both the rate and the pace | A leap goes by the bursts that were measured, and the pace does not rise again |
| Two edges got nothing for 16 s, on links that were nearly idle | Each had won a race by echoing the other. The stores could not finish a block within a race of 300 ms, so neither went back | A tie goes to the first choice, since those form no cycle |
| While dials rushed, live events waited 1.5 s to be verified | Their weight left `Verify` less than the live rate needs | The rush pauses while a live event has waited 300 ms |
| Consumers moved for delays of 130 to 290 ms | Any 300 ms of lateness moved them | The delay beyond 100 ms must add up to 0.4 s for a second |
| Edges of two cores had the share of those with three | | Shares go by cores. An edge with many cores and a narrow link then keeps too many of a herd |
| After a region's loss, writers stored nothing for 1.15 s | The new leader's first extents had a store of that region, whose verdict was not yet in the view | Silent stores are avoided |

## What each gains

| Change | Where | Before | After |
|---|---|---|---|
| The leap alone | The model of paced polls: the longest burst of 40 crowds, at a steady speed and at one that wanders by a quarter | 2.68; 2.72 s | 1.27; 1.58 s |
| The pace too, and a reading time of nine tenths | The same, with at least 98% and 88% of the capacity used | | 1.04; 1.39 s |
| The flight | `TestTripsThatWanderDoNotSlowADrain`: the share of the relay's rate | 67 to 69% | Over 80% |
| The tie | Two edges behind links of three times the live rate, with `--plc-unlimited`, on virtual time | 2 seeds of 4 missed 2 s | None of 20: 1.0 to 1.5 s, and once 1.95 |
| All | The same under paced polls, with one edge and with two | 6 of 10 missed | 1 of 12 missed, and the others had 1.5 to 2.0 s |
| Silent stores | The leader's region is killed, on virtual time, in four seeds | 1.45 to 1.77 s | 1.39 to 1.70 s |

The first two rules, the shares by cores and the wait before a move were not measured alone.

## Runs

**No comparison on a quiet machine was had.** ee316e5b and dd01af7c ran in turn, three times, on an EPYC of 32 cores that ran nothing else. But its host withheld 244 to 728 core-seconds in each run, beside about 1,200 that were used: 675, 244 and 263 in the old runs, and 728, 377 and 465 in the new. Three shortened scenarios ran side by side on 10 or 11 cores each, with frames of 5.6 KB and data in memory. Figures are worst-10-s p99s in seconds.

| | ee316e5b | dd01af7c | Must |
|---|---|---|---|
| `outage-paced`: hosts that had caught up | No verdict within the script's 100 s | **2.29**, 1.27, 1.36 | 2 |
| Its consumers' lag at p99; its drain | | 1.69, 0.46, 0.52; 43, 28, 32 | |
| `loss-at-peak`: all hosts | 21.9, 3.5, 5.7 | **15.6, 2.8, 7.3** | 2.5 |
| Its small hosts | 17.4, 9.1, 10.9 | **15.6, 7.4, 10.2** | 2.5 |
| `regions-default` | 6.2, 2.1, 2.4 | **2.6, 2.4, 2.3** | 1.8 |

In the paced run that failed, the generator itself was 1.6 s late at p99. In the regions, the first loss passed 2 s too, in a span of 5 s of every run of both programs.

Earlier runs had 10 cores of a Xeon on which other work competed, with frames of 5.6 KB and data in memory. The programs ran in turn, and each figure is one run. The new one has the cuts in CPU of the same day too.

| | ee316e5b | 3821b9cb | New |
|---|---|---|---|
| `outage-paced`: hosts that had caught up | 1.59 s | 1.56 s, in an earlier run | 1.46, 1.36 s |
| Its consumers' lag at p99; its drain | 0.88 s; 35 s | 0.74 s; 34 s | 0.80, 0.55 s; 37, 31 s |
| `loss-at-peak`, shortened: all hosts | 1.4 s | 16.5 s | **8.9**, 1.5 s |
| Its small hosts | 7.1 s | 14.5 s | **16.1, 7.2 s** |
| Its CPU a commit, of the 667 µs that two survivors have | 659 µs | 853 µs | 715, 622 µs |
| `lost-zone`: all consumers; reconnects | 11.0 s; 1,113 | 5.7 s; 3,363 | **12.0, 2.8 s; 4,357, 2,968** |
| `regions-default`: the first loss; the second | | | 1.59 s; **2.57 s** |

So 3821b9cb did not show its 2.05 s here, and the gain under paced polls rests on the model and on virtual time. The two losses follow the machine's speed more than the program. In the better run of `lost-zone`, 169 consumers were moved during the loss, and 1,688 after the zone had returned empty. Each goes to its next edge, so many move twice.

`refetch` ran twice. With its data in memory it was clean, at a worst p99 of 234 ms, and grew from 958 to 1,017 MB. Its peak over the whole run, the closing replay included, was 1,559 MB, which the limit does not judge. On a shared disk it kept within its limits on memory, and missed 250 ms in one stall before the fetch began.

Before these changes, single runs on a quiet EPYC of 32 cores gave 1.80 s for each loss of `regions-default`, and 2.1 s for `loss-at-peak`, or 3.7 s for its small hosts. The bad day's kill of all, with 600,000 accounts and no other trouble, drained at 13,500 commits/s, with hosts that had caught up at 0.97 s.

## What lost

| Option | Outcome |
|---|---|
| A burst may take three quarters of a gap | 0.82 and 0.97 s in the model, but the flow's tests then got under 80% of the links, and too slow a start |
| A pace that never rises for an early burst | Worse by itself, at 3.0 s |
| Long messages between nodes go one after another | No gain. An edge begins 32 reads at once, and they reach the store in any order |
| A new stream from the stores begins with two blocks | It did not end the stall in one seed of three, and doubled the drain in the others |
| Cheaper dials | In a profile half of one was two P-256 checks and X25519, in the standard library |

## What is left

- **Behind a full link the blocks of a burst arrive together,** so its first event waits as long as its last. Reads in the order of their seqs would take up to 0.7 s off the paced cases.
- **A region's loss with default flags has a floor of about 1.9 s in the worst phase.** An event waits up to 0.74 s for a poll at a node that then dies. The new leader serves after 0.67 s, and reading, storing, committing and ordering it again take about 0.5 s more. The flight also lets the moved hosts' backlog through in three or four trips.
- **The model's queue after a fall in capacity stays at 368 ms,** where the governor had 290. It is the standing queue, 196 ms, and half of the time that a report takes. A standing queue of 120 ms would meet 300, and is below the 150 ms that busy edges add with no queue. That is arithmetic, and was not run.
- **Slow nodes keep their work beyond the budget of trials.** On nine machines even the demotions within it took half of the survivors away, so it was not widened. A starved node has all its share or none.
- **[H3](bugs/bug-H3-strangers-delay-everyone.md) was not tried again.** Every way to put a filled gap's commits through the window lets a move or a new key overtake them.
- On nine machines with these changes, two survivors of a zone's cut took 500 to 750 ms from reading to a seq for 10 s, with flights of 4 to 9 MB. Whether the flight or their cores held them was not traced.
- The bad day's worst 10 s, 2.98 s, were a stall of all eight stores at once. They shared one disk with 55 GB of exports.
