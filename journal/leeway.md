# Healthy hosts keep their pace

## The problem
[On nine machines](target.md#what-fills-a-survivor) at 20,000 commits/s, about ten large hosts were throttled from the first second, and fell up to 11.6 s behind. No edge's median consumer was late, and a third to a half of the cores were idle.

Two things had to meet.

1. **A large host lived on the backlog's budget.** Its own pace was a guess, from its share of the accounts seen so far and a sample that leaves out large hosts. A trace of nine nodes on virtual time had 40% of all events drawing on the budget, with no fault. A host that is held also shows fewer accounts, which keeps its share low.
2. **That budget yields to the worst edge.** Among nine machines that lose CPU time, some edge is late at most moments. Each node's budget follows what that node has carried, so one that is held stays low.

Neither the window nor the flood's governor was needed to repeat it. The model reached only 2.8 s, so the size of the 11.6 s is inferred: the machines' noise was not recorded finely enough to replay.

## The design
Holding a backlog costs only time. Holding a live host makes it late for every consumer, which cannot be worth sparing a few of them less. So these now have different governors.

| A host's bytes | Follow | At a queue of |
|---|---|---|
| Its own clock, up to its assured pace | Nothing | |
| **Its own clock, beyond that: *leeway*** | The median edge's median consumer | 400 ms |
| Catching up | Also the slowest that a drain heeds, and any edge's full link | 90 or 200 ms |
| A flood | The same, undiscounted | 30 ms |

A host's leeway is 8 KiB/s for each account, up to 16 MiB/s or three times its assured pace. That is a bound and no estimate, so it only has to be generous. A stranger with few accounts gains nothing.
A late host also regains a quarter of a second in each second with no budget, while most consumers are prompt.

## Each change's own gain
These are from the seeded model, but for the last row, which is one whole node on virtual time.

| Case | Before | After | By |
|---|---|---|---|
| A host of 8 MB/s on a new relay, with some edge late by up to 0.7 s | 2.8 s | 0.53 s | Leeway |
| The same under paced polls | 1.8 s, with leeway | 1.15 s; 1.3 with the next row | Steps of up to three times, since a burst that is taken quickly shows how much more would fit |
| Other hosts, while one with 10,000 accounts floods narrow links | 570 ms, with leeway | 190 to 230 ms. With no leeway it was 110 to 150 | Leeway is counted by the host's clock, so one that writes twenty times as much gets a twentieth of its bytes through it |
| A host that is 4 s late, while one edge stays far behind | 6.5 s late after 12 s | On time | Leeway, and regaining |
| The lag 300 ms after stores stalled for 0.8 s | 500 to 650 ms | None | The window had taken the stall for a queue, and probed with 1 MiB. It now takes four slow trips in a row |
| A host of 56 MB/s, with two clients of five that read half as fast | 4.2 s | 19 ms | Leeway |

In the trace of nine nodes, no event now drew on the budget just before a zone's cut, and at most 6% in any 200 ms after it.

## With real processes
**On nine machines,** in two runs of the same target at 54dffd40, hosts were throttled only in the first 2 to 5 s of the load, and for a second or two at the loss and once more later. They were other machines, with other noise, so that is no measure of the gain.

These are single runs at about 276be5ec, with the worst-10-s p99.

| Scenario | Machine | Result |
|---|---|---|
| `floods` | 32 quiet cores | 62 ms |
| `surge` | The same | 198 ms, and 229 for small hosts |
| `overload`, with shorter calm phases | The same | It carried 10,000 to 14,600 commits/s, and small hosts had **2.9 s** |
| `overload`, for 12 s, in turn with the old `ingest/flow` | Another such machine | 2.9 s, and 1.1 for small hosts, against 9.0 and 2.1. Its host withheld 1 and 11 core-seconds, so this shows no harm and proves no gain |
| `drain-crowd`, with 15 s away | The same | 1.3 s, at up to 27,800 commits/s over 5 s. The generator was up to 356 ms late, and the old program was not run |
| `fairness`, `large-host` | 4 busy cores | 32 and 71 ms |
| `strangers` | The same | Eleven pass. `unfinished-messages` had **454 ms** and then 90, against 117 without leeway. `hang-ups` had **406 and 259 ms**, against 270 |

## What it costs
In a true overload the queue stands higher. With hosts that offer 2.5 times what the links carry, the others have 0.5 s where they had 0.16, and 1.0 s at the onset where they had 0.53. A minority that cannot follow the live rate now falls behind, where it used to make large hosts late for everyone.

## What failed
| Design | Outcome |
|---|---|
| Leeway with no state, halved by each 300 ms of queue | That overload stood at 1.2 s, and began with 1.8 s, or 3.2 under paced polls. Nothing bounded the first step |
| Leeway until consumers have been 300 ms late for 3 s, like the window's slack | Not built. Three seconds of that overload are a queue of 4.5 s |
| Counting large hosts in the sample | Not built. A flood would raise its own pace |
| Leeway as a multiple of the assured pace alone | Not built. A new relay does not know the shares, and every stranger would get it |

## What is left
- The assured pace is still too low where a few hosts send most of the traffic. It now matters only while most consumers are over 400 ms late.
- A host with few accounts that sends over 1 MiB/s still lives on the budget.
- With that noise, a drain in the model uses 90 to 99% of the links after its first 10 s. Under paced polls it uses 53 to 62%, since the poll and the late edge together leave no more of the 2 s. Nothing was changed for drains.
