# A machine that is short of CPU, and voters that come and go

## The problem

Two of the three [runs of the target](target.md#on-separate-machines) with 100 M accounts failed P4 before any fault, at 2.4 and 2.9 s. A node was then demoted for slow links, so its link was blamed. That was wrong.

| Of the node, meanwhile | 4af9cc72 | 077e075a |
|---|---|---|
| CPU time that its host withheld | About 40% | About 48% |
| Its quickest link, by the second | 17 to 162 ms | 20 to 84 ms |
| Its own feed behind the leader's head, by the second | 0.04, 0.57, 0.92, 1.12, 1.48 s | 0.04, 0.47, 0.98, 1.41, 1.54 s |
| From falling behind to its demotion | About 5 s | About 4 s |

Nothing else waited for it: the other nodes' stages kept their times. Its ninth of the consumers and hosts were the whole p99.
The judge takes a node's stalls off its probes, so that load demotes nobody. So the less CPU a node had, the more it was excused.

## What to judge by

| Option | Outcome |
|---|---|
| Withheld time, from `/proc/stat` | Not built. Another node lost 30% and kept up, and a neighbouring process would not show |
| Excuse less of a stall | Not built. That once gave [seven elections in 20 s](degraded-machines.md#what-was-wrong) |
| Late consumers | Not built. A stranger can make those |
| How long the edge itself has lacked an event, against the median edge | Chosen. It was already measured, and no slow client adds to it |

Load can look the same, so there are bounds. Three edges must keep up for each node that is late or demoted: two of nine can go, one of six, and none of three. The node keeps the lead, which would weigh on its successor too, unless its probes are late as well.
A crowded edge is excused. A model-run review found that the governor lets the slowest edge lag on purpose in a drain, and that paced polls bring bursts. So a surge excuses it too, and a burst's 0.9 s are taken off.

Nine nodes on virtual time, of which one runs for a third of the time and takes in less than the feed. Worst-10-s p99, over 12 seeds:

| | Median | Range | Over 2 s |
|---|---|---|---|
| Before | 2.8 s | 1.2 to 4.9 s | 7 |
| After | 0.67 s | 0.43 to 0.80 s | 0 |

Six real processes on a machine with a load average of 100, of which one was stopped for most of each 100 ms. One run each, but two for the last cell:

| It ran for | Before | After |
|---|---|---|
| 15% | 0.44 s | 0.61 s, and not demoted |
| 8% | 0.83 s | 1.6 s, and demoted |
| 5 to 6% | 4.8 s, and never demoted | **2.0 and 2.7 s** |

With a twentieth of a core the judge needed 0.3 s from the first report. But the node made that report late, and took 3 s to close its consumers.

**On a quiet machine of 32 cores it showed no gain.** In a copy of `target.yaml`, six busy loops shared one node's two cores for 12 s. Then 3,000 hosts were away for 8 s, and the leader's zone was killed during their drain. The two commits ran in turn, with other changes between them, and each run was cut off before its verdict.

| | 76df7134 | be0cb312 |
|---|---|---|
| The worst second's p99 beside the loops | 1.2, 0.4, 1.2 s | 0.6, **2.1, 2.8 s** |
| Demotions then | None | None |
| Demotions in the drain | None, in the two runs that got there | **One, in two runs of three** |

The host withheld much in the first pair. Beside busy loops on the shared machine, a node's feed stayed within 0.11 s while its hosts' events took a second. That may be why none went here; why the later commit was worse was not traced.
A surge and a crowd had excused only 1 s, and a surge ended once the consumers halted it. Both were changed after these runs, which were not repeated.

**A second move.** At 077e075a one shard of the whole feed was 2.3 s late on its next edge, which then shed it, and it ended at 4.0 s. Ground is measured in log time, which moves in steps of a second, so a consumer that gains seems to lose a second at each step. A test shows that; that it was the cause there is inferred.
One that has yet to reach the head is no longer shed while its delay falls.

## A voter that returns

Pre-vote was not at fault. Two voters of a zone came back 1.4 s apart. The first heard nothing of the second for 0.5 s, and so fenced it off by raising the term by 1,000, as it must if it may have forgotten a vote.
54af8ca4, which none of those runs had, makes the leader stand again at once. With nine nodes on virtual time it leads again after 7 to 11 ms, in four seeds. Only that test is new.

To take entries without the fence is unsafe: the silent voter could win with the forgotten vote. To wait longer for it leaves a time in which one more loss stops the feed.

## Catching up

- **Learners fetch the state in turn.** A turn lapses after the time that 16 MiB/s would need, so a slow one cannot keep the rest waiting. A voter waits for no turn, since the quorum may need it.
  The gain is not measured, and is probably the first seat's being filled sooner: at 077e075a the p99 was 0.19 to 0.34 s during two transfers, and 0.20 to 0.35 before them.
- **The log's files were removed on the path of commits**, 256 MiB at a time once a follower had passed them. Removing as much took 100 to 126 ms here, on a busy disk, which is about what [catching up added](catching-up.md#measured-again). A long log now shrinks by 16 MiB with each sync, unless room is short.

## A demoted leader again

A demoted voter now stands after all others, unless a candidate shows a shorter log. A leader whose possible heirs are all late no longer picks a demoted one among them.
`faults/zones` and `faults/failover` then ran together, twice, on three cores beside ten busy loops. Each passed once, and took **2.02 and 2.14 s** once, where the p99 was 1.2 s with no fault. No run had more than the one hand-over that its lossy zone calls for.
With no loops, on a machine that other work loaded, `zones` passed once and once took **2.3 s**, when an election took 0.33 s. Nobody was demoted then.

## What is left

- `catch-up.yaml` has [run once since](three-sizes.md#a-voter-that-catches-up), and its goal of 50 ms is still not shown.
- A starved edge that has a third more than its share of the consumers, as half of them do after the loss of a zone, only sheds consumers. Under paced polls the demotion comes 0.9 s later, which is too late for P4.
- **A starved node whose hosts are late while its feed keeps up is not demoted.** The same comparison of the time from a read to its receipt should mend that.
- In a cluster of three, or with fewer than four edges that have consumers, a starved machine still keeps its work.
- An edge whose feed keeps up while its compression does not is not judged.
- A spare that is back before its zone's voters is sent a snapshot for those few seconds.
