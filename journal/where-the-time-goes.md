# Where the time goes

**The question.** At the target's size, what does each phase of the main job take beside its limit, and are the machines busy, waiting, or held up by a few? The relay alone needs 72 cores, and five copies of 100 M accounts, so one machine cannot tell. The smallest cluster that can is the target's nine machines, with 29 of 4 cores for the simulator. One run is decided on beforehand, on whichever machines come.

## The run

ee316e5b ran `scenarios/machines/target-restart.yaml` once, under the mended simulator: 100 M accounts, 30,000 hosts under TLS, 10,000 consumers of the thin crowd, and frames of 5,581 bytes. It had `--plc-unlimited`, since the import needs that. The default adds up to 0.8 s to each event.
The nine machines were virtual, with 8 cores (AMD EPYC, AVX-512 IFMA) and 32 GiB, 2 ms apart. Their traffic passes through a tunnel that uses their own cores. Bare TCP from all at once carried 211 to 638 MB/s each, and 4,490 in all. Their disks wrote 1.2 to 1.8 GB/s.
`experiments/phases` sampled each machine every second, and each node was profiled for half of the time. The simulator's machines were at most 34% busy, and its generator was 11 ms late at p99.

**The run failed P4 alone.** None of its 6.0 M events was lost or wrong.

| | A backlog of 3.6 M commits | 20,000 commits/s, first 50 s | The same, with a zone cut off for 40 s | Catching up after the load |
|---|---|---|---|---|
| Took | 222 s, or 16,200/s | p50 0.25 to 0.95 s, and **p99 1.2 to 3.1 s** in each 5 s | p50 4 to 10 s, and **p99 56 to 71 s** | 70 s |
| The limit | 49 s | About 20 ms | About 1 s, once | About 7 s |
| Times the limit | 4.5 | 60 to 150, at p99 | 70 | 10 |
| Half of the nodes were done, eight of nine, and the last | 220, 222, 223 s | | | 34, 58, 70 s, to within 6 s |
| Computing | 26% | 30% | 33% | 26%, with the relay's sending |
| Sending, with the kernel and the tunnel | 23% | 23% | 27% | 9% |
| Waiting for a disk | 2% | 1% | 1% | 1% |
| Withheld by the machines' hosts | 18% | 15% | 11% | 13% |
| Idle | 31% | 31% | 27% | 50% |
| From reading an event to its seq, mean | 443 ms | 150 to 320 ms | 370 to 820 ms | |
| Of that, the directory; a store's sync | Under 1; 3 ms | 1; 3 ms | Under 1; 5 ms | |

The shares are of all the nodes' core time, and in the cut of the six survivors'. The last column is the mean of the 97 s after the load.

**How the limits are counted.**

- A commit needs 16.6 KB to consumers, as measured, and one frame to each of eight other nodes, which is 61 KB. The links then allow 73,000 commits/s. The relay sent 66 KB, so it wastes few bytes, and used a quarter of the links. The sequencer's serial part allows 240,000/s, the cores 370,000 at a floor of 160 µs, and the disks 400,000.
- An event's path has six round trips or crossings of 2 ms and two syncs of 3 ms.
- A loss costs the 600 ms after which a silent node is given up, and a dial. Six nodes' links carry twice the load.
- At the load's end the whole feed lacked 0.8 M events, which nine shards take in 7 s at 70 MB/s each.

The import took 855 s. All hosts were connected after 59 s, but that is the simulator's pace of `requestCrawl`, and says nothing of a restart.

## What it shows

**The machines mostly waited, so the coordination has to change before the cost.** No phase had them over 60% busy, and no class of work waited for a core for over a tenth of the time on the three nodes that were looked at.

- **The drain has no tail.** Seven nodes ended within 10 s, and the two that ended early had fewer of the large hosts. Each node's window stood at 4 to 5 MB, and 11 MB/s for 443 ms fills just that. So the intake waited for receipts. Where those 443 ms go was not traced: the directory and the syncs are under 1% of them.
- **The collapse began 15 s before the fault.** From the load's start to the cut, seven of the nine nodes were demoted, for slow links or for not following the feed. Their hosts withheld up to 40% of the CPU time. Each demotion moved its consumers and hosts to the rest. At the cut three nodes had 7,000 hosts each and three had none, and the p99 was 36 s already. The run had 29,781 reconnects of consumers and 96,263 connections to hosts.
- **The last ones were last because they had been given others' work.** Of six survivors, one was demoted and 25% busy, and four were 70 to 75% busy. They sequenced 17,400 commits/s, while the whole feed's consumers got about 7,000. The last 40 s were some thirty large consumers that replayed on four edges, with half of all cores idle.
- The lead had moved just after the zone was chosen, so the cut spared the leader.

| Stage | Share of the relay's CPU in the drain; at 20,000/s |
|---|---|
| Accounts' rows and Pebble, with the first sweep | 16; 23% |
| Compressing: deflate and zstd | 12; 14% |
| Writing to consumers | 11; 10% |
| Between nodes | 10; 9% |
| Segments | 10; 5% |
| Scheduler and collector | 10; 8% |
| Assembly and JSON | 9; 8% |
| Verifying | 4; 4% |

A commit cost 1,728 µs in the drain, and 1,902 under the load.

**What stands in the way,** in order: demotions that answer load by moving it; a window of bytes that a slow receipt closes; and only then the cost of a commit, where 100 M accounts' rows are the largest part.

## With the window

**The question.** The window and the budget for moves have replaced the two things that stood in the way. On the same nine machines, does the drain still wait for receipts, and does a lost zone still end in a collapse? One run of the same scenario, at 3821b9cb, is decided on beforehand.

The machines were of the same kind. This time their hosts withheld 18 to 50% of the CPU time from four of them in the drain, and 32 to 45% from four under the load. The import took 1,427 s. **The run failed P4 alone**: none of its 6.0 M events was lost or wrong. Its generator was 526 ms late at p99, since the simulator's machines were starved too. So figures under a second are blurred.

| | A backlog of 3.6 M commits | 20,000 commits/s, first 65 s | The same, with a zone cut off for 40 s |
|---|---|---|---|
| Took | 315 s, or 11,400/s | p50 0.15 to 0.57 s, and p99 0.65 to 3.4 s in each 5 s | p50 0.5 to 3.0 s, and **p99 9 to 49 s** |
| Half of the nodes were done, eight of nine, and the last | 309, 338, 338 s | | 21, 27, 28 s after the load |
| The first run | 222 s | p99 1.2 to 3.1 s | p50 4 to 10 s, and p99 56 to 71 s |
| The limit, as above | 49 s | About 20 ms | About 1 s, once |
| Consumers behind the first, p99 | 0.6 s | 0.2 to 3.0 s | 2.8 s, and then 0.4 to 0.6 s |
| Busy: the relay; the kernel and the tunnel beside it | 35; 14% | 37; 15% | 53; 22%, on the three that did the work |
| Waiting for a disk | 2% | 2% | 2% |
| Withheld | 17% | 18% | 2% there, and 8 to 61% on the other three |
| Idle | 32% | 29% | 20% there, and 19 to 75% on the others |
| From reading an event to its seq, mean | 441 ms | 286 ms | 300 to 660 ms |
| A commit's cost | 2,388 µs | 1,321 µs, with the cut | |

- **There was no collapse of the consumers, but the loss still took half of the machines' work away.** Three of the six survivors were starved and demoted, and did nothing for the feed. The other three sequenced 18,600 commits/s, at 71 to 79% busy. So the large hosts fell behind, while the median stayed at 0.55 s. Demotion is all or nothing, where a machine with half its cores could do half a share. The run had 48,276 reconnects of consumers.
- **The drain is slower than before, and a third of the cores idle in it.** Each node's bytes in flight stood at their floor of 4 MB, and its budget at 6 to 12 MB/s. The leader applied entries for 15% of one core. Whether the starved edges held the window, or the receipts did, was not traced.
- **The first sweep costs each voter about three cores.** It notes 100 M listed accounts while the drain runs. A voter with no hosts and no consumers spent 23% of its time in Pebble's compactions and 25% in reading and writing rows, and wrote 64 MB/s. All five voters pay that, and a starved one is then demoted for it.

## With shares by cores, and first sweeps that give way

**The question.** Since that run, first sweeps give way to the feed, the bytes in flight shrink only for a queue that stands, and consumers are shared by cores. Does the drain now use the idle third, and does the target hold through the loss of a zone? Decided on beforehand: one import, then `target-restart` once, and `target-thin` until it fails or has passed three times.

The program was 2a32bb2e. The import took about 12 minutes. Three machines were starved, by 17 to 32% in the drain, where the last run had four at 18 to 50%. **So the two runs are not a comparison of programs alone.** Each zone was cut off, and not destroyed. The voters' disks also held a copy of the import, and ended 90 to 97% full. **Both runs failed P4 alone,** and lost none of 6.0 and 3.6 M events.

| `target-restart` | A backlog of 3.6 M commits | 20,000 commits/s, first 80 s | The same, with the leader's zone cut off for 40 s |
|---|---|---|---|
| Took | 217 s, or 19,700/s once the hosts were connected | p50 0.09 to 0.59 s, and p99 0.34 to 1.9 s in each 5 s | p50 0.5 to 1.2 s, and **a worst 10 s of 4.5 s** |
| The limit, as above | 49 s | About 20 ms | About 1 s, once |
| Half of the nodes were done, eight of nine, and the last | 209, 218, 221 s | | All were live within 35 s of the cut |
| Busy: the relay; the kernel and the tunnel beside it | 29; 16% | 30; 18% | 38; 21%, on the six survivors |
| Waiting for a disk | 1% | 1% | 2% |
| Withheld | 10% | 9% | 6% |
| Idle | 44% | 42% | 33% |
| From reading an event to its seq, on each node that read much | 175 to 510 ms | 70 to 190 ms | 210 to 495 ms |
| A commit's cost | 1,325 µs | 1,072 µs, with the cut | |

Its generator was 323 ms late at p99. `target-thin`, whose generator was 12 ms late, had a p99 of 0.36 to 0.66 s in each 5 s before the cut, and a median of 0.1 s. Its worst 10 s were **2.8 s**, and 1.5 s for small hosts. A commit cost 1,050 µs. It was not repeated, since it had failed.

- **The loss is now a matter of 15 s, and of the large hosts.** In `target-thin` the six survivors shared the work almost evenly and stayed half idle. The hosts that had moved took three steps of 5 s to work off what they had written meanwhile. That backlog goes through the window as bulk, so the window's pace after a loss is what misses the 2 s.
- **The drain still leaves 44% of the cores idle,** at 4 to 7 MB in flight for each node. The last were last by 12 s, so it has no tail. One starved node was demoted six times, and read almost nothing. What holds the window was [traced later](what-holds-a-drain.md), on one machine.
- **The healthy p99 is three times the goal of 150 ms.** Most of it lies between the first consumer and the others, whose p99 is 0.27 to 0.56 s behind.

## What holds the survivors

**The question.** That the moved hosts wait for the window was inferred, and one machine does not repeat it. There six nodes with the target's load on each survivor were live again 2.5 s after the loss, and no byte waited as bulk. So where do the 15 s go with 100 M accounts and real links, and does the release keep 2 s? Decided on beforehand: one import; runs of `target-thin` with a trace, to find and try a remedy; and then, with the release's program, `target-thin` three times and `target-restart` once. Every run is reported.

**The target is missed by far: 40, 77 and 49 s, and 30 s in `target-restart`.** All failed P4 alone, and no event was lost or wrong. The program was 55c621fe. One run of 6b7cb91f was added afterwards, and collapsed on the same machines too.

The machines were of the same kind as before, with AVX-512, and were not chosen. The import took 9.5 minutes. Their hosts withheld 14 to 21% of all nine's CPU time in the first half hour, up to 70% of one's, and 6 to 15% in these runs. Which machines were starved changed from minute to minute. The voters' disks ended 88% full in the first run.
In `target-thin` the leader's zone, with two voters, was cut off at 59 to 68 s and killed 10 s later. It started again a minute after the cut. Figures are p99s, in seconds.

| `target-thin` | Most withheld from single machines, before and in the cut | Each 5 s before the cut | In the cut | Worst 10 s, all after the return: all, small hosts, worst class | Demotions | The generator's lag |
|---|---|---|---|---|---|---|
| 55c621fe | One, 22 to 35% | 0.21 to 0.58, and 1.8 in the first | 0.43 to **2.1** | **40, 23, 50** | 15 | 0.01 |
| 55c621fe | Two, 35 to 42% | 0.34 to 1.6 | Up to **76** | **77, 19, 84** | 14 | 1.8 |
| 55c621fe | One, 13 to 27% | 0.44 to **11** | **10 to 28** | **49, 47, 75** | 22 | 0.64 |
| 6b7cb91f | One, 30 to 48% | 0.21 to 1.4 | 0.43 to **2.2** | **34, 32, 55** | 21 | 0.22 |

| `target-restart` | A backlog of 3.6 M commits | 20,000 commits/s, first 65 s | The same, with the leader's zone cut off for 40 s |
|---|---|---|---|
| Took | 249 s, or 14,500/s | p50 0.09 to 0.11 s, and p99 0.19 to 0.55 s in each 5 s | p50 0.13 to 3.8 s, and **a worst 10 s of 30 s** |
| The limit, as above | 49 s | About 20 ms | About 1 s, once |
| Times the limit | 5.1 | 9 to 28, at p99 | 30 |
| Half of the nodes were done, eight of nine, and the last | 243, 247, 247 s | | Three of six edges stayed at the head. The others were up to 4, 13 and 25 s behind |
| Computing: the relay, with its own system calls | 31% | 35% | 42%, on the six survivors |
| Sending: the kernel and the tunnel beside it | 17% | 20% | 19% |
| Waiting for a disk | 2% | 2% | 2% |
| Withheld; from the worst machine | 12; 36% | 6; 10% | 9; 36% |
| Idle | 38% | 37% | 28% |
| A node's link, in; out | 92; 110 MB/s | 123; 147 MB/s | 136; 160 MB/s |
| From reading an event to its seq, mean | 479 ms | 58 ms | 383 ms |
| A commit's cost | 1,562 µs | 1,375 µs, with the cut | |

The drain has no tail. In the cut the last were two edges of one zone that were not starved. They got the feed at half of its speed, and kept their consumers. [A fault of 55c621fe](after-a-loss.md#reads-that-fill-their-own-link) may have begun it. The hour's backlog was not run.

**Idle cores are no spare room here.** All of a machine's traffic passes one thread, which was 66 to 84% busy on those that were not starved. Every edge takes the whole feed, 85 MB/s, to send 37, so three quarters of what a node sends goes to other nodes. A machine that lacked a quarter of its time carried about what the healthy load needs, and no more.

Seven traced runs had no cut, and were stopped after 45 to 180 s. Each figure is the worst p99 of a second, among those looked at in the first 45 s. The machines differ more than the programs do.

| Program | Seconds |
|---|---|
| Before any change (e44f9df3) | 32, 8, 20 |
| Repeated reads are bounded | 7 |
| And an edge that is 1.3 s behind, while most follow, is demoted with no trial | 24 |
| That, and an edge that gets anything from the stores races no other | 20 |
| Bounded reads, and the flight's slack covers every stage | 15 |

Only the first change was kept. The last also fails two of the flow's tests, since small hosts then wait 0.8 s in an overload. The traces show these steps of a collapse:

1. **A late edge filled its own link,** by asking for 20 to 50 MB/s that it had asked for already. That is now [bounded](after-a-loss.md#reads-that-fill-their-own-link).
2. **The flight holds the hosts, and not the window.** With five voters a record waits for all three stores. One slow store makes that 200 to 500 ms, and 4 MB then carry less than a node's live 17 to 25 MB/s. So the cause that the last section gave for its 2.8 s is probably wrong.
3. **A host that is 5 s behind then loses 10 s more.** It is bulk, and one late edge shuts the window. The 10 s begin anew when it moves.
4. **A fourth slow node makes all of them load.** They get their work back, and edges stayed 13 to 20 s behind with their consumers. The rule that demoted those only had them go and come back every 10 s.
5. **Upkeep and history take 20 to 110 MB/s of a link** whose edge is seconds behind. Their reads yield cores to the feed, but no bytes.
6. **The zone's return was worse than its loss** in the two runs that had borne the loss. Within 11 s the first of them demoted five nodes, while two voters caught up and an 8 GB snapshot was sent.

In that run the demoted leader then handed over twelve times in 8 s, to a voter that had just returned and never stood. Raft does not stand while a change of the group waits to be applied, yet the voter says that it is fit. That is staged as **heir that is behind**, and that it was the cause there is inferred. Adding `c.memberships.newest().Index <= c.applied` to `Core.fit` mends the staged case, and the other tests of `cluster/consensus` pass with it. Nothing else was run with it.

**What stands in the way** is the whole feed to every edge. One whose consumers want a shard and the records needs about a third of those bytes, but a selection has one detail for its whole cover.
