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

**The machines** were virtual (AMD EPYC with AVX-512 IFMA), and their hosts withheld 0 to 48% of the CPU time. All of a machine's traffic passes through one thread of a tunnel, which in all took 1.3 of the relay's 8 cores.
One bare TCP stream carried 120 to 440 MB/s. These first runs had 3 M accounts, 30,000 hosts, 20,000 commits/s of 5.5 KB and 10,000 consumers.

| Commit | Crowd | Outcome |
|---|---|---|
| 9c14d0a9 | Whole, on 8 machines | Stopped. The relay sequenced all 20,000/s, but each machine of consumers was full at 240 MB/s, and the first whole feed got 3,000/s |
| 9c14d0a9 | Whole, dealt out by bytes to 26 | Stopped. The nodes used 1.7 to 3.7 cores. Their own tunnels were full at 300 to 450 MB/s and 25,000 packets a second each way, with round trips of 13 to 57 ms. Whole feeds got 17 to 98 MB/s of 112 |
| 9c14d0a9 | Thin | **Failed P4 alone**, in 3.0 M events. Before the loss a p50 of 150 to 230 ms and a p99 of 0.3 to 1.5 s, at 1,150 µs a commit over the run. After it **25 s** and growing, with half of the cores idle; 2.4 s for small hosts |
| About b5662358, with timers | Thin | The same, and stopped. With the governor made deaf, two more nodes were demoted and it grew worse |

**So the links are full first.** The whole crowd takes 2.6 GB/s, and the nodes about 1 GB/s between them. Six survivors would each send 550 MB/s, which these machines cannot. `machines/target-thin` keeps the rate and the number of consumers, and sends a sixth of the bytes.

The leader's zone was cut off silently. A new leader led 0.6 s later. What followed had four causes:

1. The lost consumers went to the next edge in their lists, which then had 3,300 while others had 1,100 or none. It shed next to nobody: by weight, 3,300 narrow consumers outvoted the late large ones, and ten closes a second would have taken four minutes. An overload is now judged by measured bytes, and a step is a fiftieth of the crowd.
2. That edge's delay held every node's budget at its floor. A host's own pace was 1 MiB/s, and 70 healthy hosts send more, so they fell behind for good.
3. Two of five voters were gone, so every entry waited for that same node: 200 ms from a stored batch to its receipt, against 50 before.
4. Survivors were demoted for links that their crowds had filled, and each sent its crowd on to the next.

Three more faults cost only CPU. Nearly every edge compressed every block itself, since its maker's answer was late. The leader did most of the rewriting. And 30 s after the loss it sent its state to two new voters at once.

**The second question.** With those mended, do six survivors catch up, and does that hold with 100 M accounts on the voters' disks?

These machines were new, and their links slower: 100 to 260 MB/s for one stream. **Importing 100 M identities took 739 s**, at the 65 to 75 MB/s that the directory's link gave, and left 7.3 GB on each of five voters.
Each run began from a copy of that, which lay in a quarter of the voters' memory, so the first sweep of every host ran throughout. The relay logged some timers that are not in the product. A zone was cut off for 42 s, and its nodes were killed and started again.

| Commit | Load | p99 of each 5 s without a fault | Through the loss | At the return | CPU a commit; largest node | Verdict |
|---|---|---|---|---|---|---|
| 4af9cc72 | 20,000/s, thin crowd | 153 to 576 ms, and 2.4 s before a slow machine was demoted | **12.5 s**; first receipts 3.4 s | 1.3 s | 1,070 µs; 6.1 GB | **Failed P4 alone** |
| dd0f43d9 | 6,000/s, whole crowd | 118 to 161 ms, and 394 in the first | 1.0 s; later 1.2, when the new leader's host withheld 38% | 0.25 s | 2,710 µs; 5.3 GB | Clean. Worst 10 s: 1.16 s, small hosts 1.20, worst class 1.48 |
| 077e075a | 20,000/s, thin crowd | 0.2 to **2.9 s**, while two machines were demoted in turn | 1.1 s, small hosts 1.4. But the lead had left that zone, and two thirds of its consumers too | 1.4 s | 1,037 µs; 5.5 GB | **Failed P4 alone**, before the fault |

- **Six machines carry 20,000/s**, on 2 to 4 of their 8 cores, at a p99 of 190 to 390 ms. No run lost an event or gave a wrong one.
- **The target itself has no clean run**, and 150 ms is missed at its rate. The whole crowd at 20,000/s needs links that these machines lack.
- The 12.5 s were one edge's. It had served nobody before, its machine verified at half of the others' speed, and each late consumer's blocks were compressed one after another. 077e075a compresses ahead, but the third run did not stage that again.
- A machine whose link turns a little slow is demoted only after 3 s or more, which costs P4. Twice that came in the first ten seconds.
- A voter that returns raises the term, and the election costs over a second. The state still went to two new voters at once, and to a third when the zone returned.
- The first sweep costs each voter over a core.

## The last runs

**The question.** Does the target keep 2 s now that a starved edge is demoted and a crowd rejoins in its own line? And what does 83d8e9e do on the same machines?

The machines were those of [the backlog](#an-hours-backlog), in three real zones that the labels did not follow. Importing 100 M identities took 468 and 460 s. The load lasted 110 s, or 100 with 3 M accounts.
The leader's zone was cut off after 40 to 50 s, its nodes were killed 15 s later, and they started again 42 s after the cut. Their disks kept unsynced writes.

| Commit | Accounts, rate, crowd | p99 of each 5 s before the loss | Worst 10 s: all, small hosts, worst class | CPU a commit; largest node | Verdict |
|---|---|---|---|---|---|
| 1165d25c | 100 M, 20,000/s, thin | 216 to 656 ms | **8.8, 3.3, 9.5 s** | 1,144 µs; 5.3 GB | **Failed P4 alone** |

The host of one survivor withheld 24 to 44% of its CPU time. That node was given a second crowd and half as many hosts again, took 0.5 to 1.4 s from reading an event to its seq, and was not demoted, since a crowded edge is excused.
So sixteen machines were tried under a load, and **the rest ran on the nine from which least was withheld**, up to 9% then. During the runs that was still up to 40% for seconds. Three runs of the thin target were decided on after the first, and all are here.

| Commit | Accounts, rate, crowd | p99 of each 5 s before the loss | Worst 10 s: all, small hosts, worst class | CPU a commit; largest node | Verdict |
|---|---|---|---|---|---|
| 83d8e9e | 3 M, 20,000/s, thin | 191 to 248 ms, and 1.1 s in the first ten | **2.46, 2.51, 3.03 s** | 1,361 µs; 3.8 GB | **Failed P4 alone** |
| 1165d25c | The same | 131 to 254 ms | 1.19, 1.56, 1.25 s | 961 µs; 2.3 GB | Clean |
| fe87adbb | 100 M, 20,000/s, thin | 197 to 314 ms | **2.01**, 1.69, **2.16 s** | 1,159 µs; 5.7 GB | **Failed P4 alone** |
| fe87adbb | The same | 170 to 366 ms | 1.61, 1.89, 1.64 s | 1,112 µs; 5.7 GB | Clean |
| fe87adbb | The same | 190 to 274 ms | **2.36, 2.25, 2.42 s** | 1,147 µs; 6.0 GB | **Failed P4 alone** |
| fe87adbb | 100 M, 6,000/s, whole | 124 to 173 ms | 1.02, 1.32, 1.89 s | 2,856 µs; 5.6 GB | Clean |

83d8e9e has no zones and no subjects, so in the first two rows those 700 consumers asked for ten accounts each. It was not tried with 100 M accounts.

- **The target is not met.** With a sixth of the crowd's bytes, one run of three kept 2 s, and none kept 150 ms. No run lost an event or gave a wrong one.
- In those three the leader's zone had only one voter of five, which is the easier case. In the first and the last row it had two.
- The 2.01 s were the loss itself. In the third run that cost 1.5 s. But 10 s later a survivor was demoted for 5 s for its disk, and its crowd went to a machine that lacked a fifth of its CPU time.
- **The gain over 83d8e9e is modest at 3 M accounts:** 29% of the CPU, and half of the delay at a loss, in one run each.
- [A later entry](slow-readers.md) takes up the slow reader, the slow disk and the loss itself.

## An hour's backlog

**The question.** One machine drains the bad day's outages at 13,000 commits/s with cores idle, and its disk holds only minutes of a backlog. Do the target's machines drain 21.6 M commits in 15 minutes under 300 large consumers? If not, are their links full, or does the governor still saw?

These 36 machines lay in three real zones. One stream carried about 200 MB/s within a zone and 65 between two, and the hosts withheld 0 to 24% of the relay's CPU time. `machines/target-backlog` keeps three minutes, so that the disks hold it. No new commits come while it drains.

**Roofline.** The crowd takes 124 KB for each commit, and the nodes pass about 55 more among themselves. Nine tunnels were full at about 380 MB/s each, which allows 19,000 commits/s, or 19 minutes. One whole feed between zones allows 12,000.

| Commit | Backlog, and whole feeds | Drain | Verdict |
|---|---|---|---|
| 198720ae | 5 minutes; ten | 12,200/s | Clean |
| 198720ae | 5 minutes; one, in nine shards | 20,300/s, and 22,400 steady. Each node sent 320 to 410 MB/s, with half of its cores idle | Clean |
| 198720ae | The hour; ten | **18 min 45 s**, by the nodes' counters | **Failed.** Nine consumers fell out of the three minutes and got `ConsumerTooSlow`. One was the witness, which had taken 58 MB/s, so the checker saw only the first 6.4 M events |
| 20194acf | The hour; ten, in three shards each | **23 min 32 s** | **None.** Five consumers of two edges fell out of the window, and the coordinator was stopped while it waited. The log ended at seq 21,643,220, for 21.6 M commits and 0.2% of other events |

- **The goal of 15 minutes is missed, at 80 to 100% of what the links allow.** Neither hour was checked event by event.
- A drain fills the links, and does not wait for a minority. A consumer that has left the live ring is then a replay, with the least claim on its edge, and loses minutes until the drain ends. With a real window that costs it only time.
- The budgets still swing between their floor and twice the mean, every 2 to 4 s. Hosts' own paces carry most of the flow, so the links stay nearly full.
- Each hour had one node demoted for 5 s, for a link that the drain had filled. Its consumers went to one neighbour and never came back.

## With slow readers relieved

**The question.** Hosts now leave a reader that is far slower than its peers, a slow disk moves no consumers, and a lost node's hosts are dialled sooner. Does the target keep 2 s on nine machines that were not chosen? One machine cannot hold 100 M accounts five times under this load.

These nine machines had **no AVX-512**, and their hosts withheld up to 68% of the CPU time. The crowd was the thin one, at 20,000 commits/s. The leader's zone had two voters, and was cut off after about 43 s.
The logs were lost with the machine that had fetched them, so these figures come from notes made at the time.

| Commit | Accounts, fault | p99 before the loss | Worst 10 s: all, small hosts | CPU a commit | Verdict |
|---|---|---|---|---|---|
| 09af4405 | 100 M; the cut, a power loss and the return | 237 to 1,229 ms | **44, 39 s** | 1,544 µs | **Failed P4 alone** |
| 7e2488e7, before those changes | 3 M; a cut of 42 s | | Single seconds had up to **47 s** | | Stopped before a verdict |
| 098071c5 | The same | Up to **9 s** | **25, 24 s** | 1,599 µs | **Failed P4 alone** |

**The answer is no.** The relay collapses on such machines with the changes and without them, so they are not shown to help or to harm. The first run showed how:

- One survivor's feed fell 37 s behind, and it was not demoted again. Survivors shed consumers to each other and back.
- Every budget sat at its floor, and the relay delivered about 16,000 commits/s with 15 to 35% of the cores idle.
- Just after the election one survivor closed all its 2,178 consumers as cut off.
- A voter that returned raised the term to 1,005.

## What fills a survivor

**The question.** A commit costs 1,100 to 1,600 µs on these machines, and the floor is 136. Where does that go at 20,000 commits/s, before and after the loss, and what holds the rate down while cores are idle? One machine carries only a quarter of that rate on nine nodes, where the costs that do not grow with it hide the rest.

Two sets of nine machines with AVX-512, not chosen, ran 2cfd9640 with 3 M accounts and the thin crowd for 100 s. The leader's zone was cut off for 42 and 36 s. The second set was borrowed because a wrong address had lost the first one's profiles.

| CPU time withheld | p99 of each 5 s before the loss | The worst 5 s of the loss | Worst 10 s: all, small hosts | CPU a commit | Verdict |
|---|---|---|---|---|---|
| Up to 54% | **3.1 to 11.6 s** | It was still catching up | **11.6**, 1.2 s | 1,088 µs | **Failed P4 alone** |
| Not recorded | 131 to 499 ms | 1.9 s | 1.89, 1.29 s | 1,021 µs | Clean |

**The first failed before any fault, with a third to a half of the cores idle.** For 28 s the relay took some large hosts more slowly than they sent. The budgets swung between 1 and 14 MB/s, while no edge's median consumer was late. Six survivors then carried the same load at 250 to 700 ms.
So a healthy host can still be held back by the control of load, and the 9 s of 098071c5 above may be the same.

Only two nodes' profiles were fetched, 12 s each before the loss. They used 2.2 cores each, beside 1.0 for the machine's tunnel. The parts overlap.

| Part | Share |
|---|---:|
| System calls | 17% |
| Compressing live forms. Over a third of that is deflate's Huffman tables and output, made anew for each message | 17% |
| Rewriting, half of it to make further copies | 11% |
| The scheduler | 7% |
| Copying memory | 7% |
| Verifying | 6% |
| JSON | 5% |

## With live hosts at their own clocks' pace

**The question.** Live hosts no longer draw on the backlog's budget, and writers skip a silent zone. Do nine machines that were not chosen now keep 2 s, also without AVX-512, and where does a loss's time go on real links? Nine nodes on virtual time keep 0.8 s, but their computing takes no time.

One set of nine machines, not chosen, ran 54dffd40 twice with 3 M accounts. The relay logged each batch's stages, which the product does not. The leader's zone was cut off for 40 s.

| AVX-512 | Most withheld in 5 s | p99 of each 5 s before the loss | Worst 10 s: all, small hosts, worst class | After the return | CPU a commit | Verdict |
|---|---|---|---|---|---|---|
| On | 28% | 178 to 291 ms | 1.25, 1.15, 1.32 s | 557 ms | 1,002 µs | Clean |
| Switched off | 42% | 151 to 272 ms, and 870 while the most starved was demoted | 1.21, 1.20, 1.40 s | 398 ms | 1,022 µs | Clean |

Only one machine was starved, so these were better ones than those of the 44 s, and the runs do not show what the changes do there.

**The next question** is whether that holds with 100 M accounts, whose first sweep costs each voter a core, and when the lost zone also loses its power. Three runs are decided on beforehand, on whichever machines come.

These had **no AVX-512**, and the import took 583 s. The program was a8509331. The leader's zone had two voters. It was cut off for 41 s, and its nodes were killed meanwhile; their disks kept unsynced writes. The second run was profiled during the loss.

| Most withheld in 5 s | p99 of each 5 s before the loss | Worst 10 s: all, small hosts, worst class | CPU a commit; largest node | Verdict |
|---|---|---|---|---|
| 34% | 216 to 810 ms | **4.9, 3.9, 5.2 s** | 1,372 µs; 5.8 GB | **Failed P4 alone** |
| 68%, in the lost zone | 253 to 672 ms | **3.0, 2.7, 4.2 s** | 1,329 µs; 5.8 GB | **Failed P4 alone** |
| 35% | 240 ms to **2.0 s** | **59, 48, 64 s** | 1,362 µs; 6.3 GB | **Failed P4 alone** |

**It does not hold.** No run lost an event or gave a wrong one, but the collapse is still there.

- In the first, the slowest voter, which had been demoted half a minute before, won the election. It led for 4 s, until it was demoted again.
- In the third, two of the six survivors had been demoted before the loss, and had not yet taken their share back. One was demoted again 2 s after it. A sound one then had 3,469 consumers, its feed fell over 1.3 s behind, and [the new rule](slow-survivors.md) demoted it too.
  Four nodes were left with all the work, one of them starved. Whether the rule did harm there is not known: without it an edge once fell 37 s behind.
- The cluster then delivered 12,000 to 19,000 commits/s for 40 s, with 10 to 40% of those nodes' cores idle. All three voters were needed for each entry, a batch took 0.3 to 1 s from its read to its seq, and the windows were often at their least.
  **The first suspect** is that the window's slack ends when any one edge has been late for 3 s, so that a slow quorum then bounds the rate. Heeding the median edge, as [leeway](leeway.md) does, is one line in `Queue.Hear`. It was not tried, and `overload` is why the slack ends.
- A new voter was sent 8 GB of state in the middle of that, and it was the starved node.

## With the window's slack following most consumers

**The question.** The model repeats the first suspect: with a quorum of 500 ms and one edge that stays 1 s late, healthy hosts were 2.6 s behind after 20 s, and under 0.6 s once the slack heeded only most consumers.
Was that the collapse? Only real machines have had it, so both programs run in turn on one set, whichever come, with 100 M accounts.

**It was not answered,** since the second run collapsed in another way, which [its own entry](spare-edges.md) takes up. So the slack's gain is shown only in the model.

These machines had AVX-512, the import took 517 s, and their hosts withheld up to 62% in 5 s. Nodes were demoted in every run before any fault. A lost zone had two voters, and was cut off for 41 s and killed meanwhile.

| Commit | The lost zone | Worst 10 s: all, small hosts | When | Verdict |
|---|---|---|---|---|
| b9d83f63 | Not the leader's, and by mistake only 5 s before the end | **2.8, 2.1 s** | Before it, on a crowded and starved edge | **Failed P4 alone** |
| 8645beba | Not the leader's | **14, 14 s** | At the loss, on a cold edge | **Failed P4 alone** |
| 82a0cef5 | Not the leader's | **2.8, 2.8 s**; one class 4.9 | After the return, as a crowded edge fell behind. The loss cost 1.5 s | **Failed P4 alone** |
| 82a0cef5 | The leader's. It returned only as the load ended | **7.5, 3.6 s**; one class 9.7 | From the loss on | **Failed P4 alone** |
| 82a0cef5 | None under load: the cut came too late | 1.2, 1.2 s; one class **2.3** | At demotions | **Failed P4 alone** |

**The target is still missed.** The last three have both changes, at 1,020 to 1,190 µs a commit. No run lost an event or gave a wrong one.

In the run of 7.5 s the new leader restored two demoted nodes within 1.1 s, and consumers went to them. It then demoted itself, and those two again. Three nodes were left with all consumers and most hosts, and a batch took 300 to 600 ms.
The judge's rule of two others for each demoted edge did not prevent that. It is the next thing to stage.
