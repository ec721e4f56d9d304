# Who is alive, and who should lead

## The problem

Six mechanisms asked whether a peer was alive, and four loops chose a better leader. The zone tests took 2.05 to 2.6 s now and then. Three slow nodes of nine cost 10 s, and a lossy follower was not always demoted.

The budget is tight. An event may have waited 0.8 s for the directory when a fault begins, which leaves 1.2 s. A verdict takes 0.6 s of that, and the next poll up to 0.25 s.

## One answer to each question

`liveness.Monitor` takes all the evidence, and its `Roll` answers for everyone: alive, sound, in trouble, unanswered.

| Mechanism | Now |
|---|---|
| Heartbeats, and any other message | Kept as one rule: silence is the time with nothing received. Heartbeats alone would call a busy or lossy node down |
| Probes of links | Kept. The leader now probes every near node |
| Knocking on ports | Deleted. The ordinary dials report a refusal |
| The watch on Raft's answers, with its two memories | Deleted. The leader's probe says the same, with no state |
| Raft's heartbeats | Kept, since elections must work with no leader |

`successor` has one rule, that a leader which lacks something hands over to a voter that has it, and a table of five needs. The leader's 29 periodic loops are 13 duties, one for each subject, and six shared fields are one immutable bulletin. With the needs, the fence and the clock, a term still has 20 goroutines.

## Why elections failed

They were not split. A voter granted a pre-vote after 200 ms of silence. The slow leader's next message then renewed its lease or lengthened its log, so it ignored or refused the vote itself. The candidate's new term deposed the leader all the same, and each later candidate had a shorter log or an older term, and waited 500 ms for its turn. A voter that backs a pre-vote now takes nothing from the old leader for 80 ms.

With slow disks on most voters, a candidate stood again after 240 ms, which threw away the votes being written: five terms and 2.6 s. It now waits a second more unless it is refused, and a voter that is writing its vote backs nobody else.

## The other waits

| Wait | Change |
|---|---|
| A slow leader's own verdict waited 400 ms for the commit of its neighbour's | It hands over on the verdict, and later demotions are proposed while a commit is on its way |
| A leader that was cut off answered its own zone for up to 600 ms | Its reply says how long it has had no quorum, and edges count from then |
| Debt began only when a probe was already late | It catches up with the probe's age, at twice the speed |
| A writer left a slow store, was greeted by it 100 ms later, and stalled on it again for twice as long | It stays away for 1 s, leaves a demoted store at once, and is given no store that is halfway to a verdict |
| After any hiccup, voters gave even a dead leader 500 ms | A port that refuses brings back the 240 ms |
| A lossy leader handed over to its neighbour, whose debt was still small | It prefers another zone |
| A lossy zone's nodes were demoted one by one, each by its median delay | All are charged the zone's worst. In the judge's test that takes 0.4 to 1.2 s, from 1.7 to 3.7 |
| A successor whose log was too short left the others waiting for 500 ms | A voter that refuses it stands after 80 ms, in its turn |
| An edge that sent over 100 MB/s was excused any delay under 1 s. Under a crowd that is every node | Not while its consumers' pongs show no queue |

Six nodes on virtual time, 40 commits/s, the default directory, and a fault in the leader's zone. Each figure is the worst of four seeds, in ms, for all hosts or the small ones. *After* has the pledge and the first three changes, which were not timed apart.

| Delay each way | 150 ms | 200 ms | 300 ms | 500 ms | Cut off |
|---|---|---|---|---|---|
| Before | 1,484 | 2,175 | 1,804 | 1,779 | 1,561 |
| After | 1,408 | 1,408 | 1,740 | 1,516 | 1,344 |

Thirteen tests of `test/regress/zones` then passed with 20 seeds each. That was before the four rows from the dead leader to the short log.

| Tests | Median | Worst |
|---|---|---|
| Zones are lost (six tests) | 1.13 to 1.18 s | 1.43 s |
| Zones are cut off or slow (three) | 1.31 to 1.48 s | 1.66 s |
| The leader's zone loses some of its ways | 1.41 s | 1.78 s |

Real processes, one run each on a machine that other work loaded, so these are no record. The first four are copies of `scenarios/slow-third.yaml` at 3,000 commits/s.

| Fault | Worst-10-s p99 |
|---|---|
| Three slow disks of nine: the leader, a voter and another node | 1.2 s |
| Three voters of five | 1.7 s |
| The leader and two voters | **2.3 s**, from 4.1 |
| Three lossy voters, with the leader | 1.5 s in the worst 5 s |
| `short-day` cut to 35 s, 4,000 commits/s and 6,000 hosts | 0.6 s, and 0.7 for small hosts. The follower was demoted |

## Wrong guesses, and options left

- **Debt at once as large as the probe's age.** One report can blame the wrong end of a link, and five tests of the judge failed. Even at twice the speed, noise moved the blame across a partial partition, so a demoted node now counts one late link more.
- **The lossy follower was thought to hide behind a flood's higher floor.** A trace showed its debt falling whenever its output passed 100 MB/s.
- **Handing over from a slow disk does not help if most voters have one.** The election took 1.5 s. The leader now waits 10 s then, and Raft's own rule is only for a disk that finishes nothing.
- **Voters that take turns at polling** would cut the 0.8 s. But they may share an address, and it would dodge the directory's limit.

## What is left

- **`faults/zones` still fails on starved cores and disks.** It passed 3 of 3 runs at a load average near 55 on 32 cores, and 8 of 13 at up to 150, where it took up to 2.9 s. The lossy zone is the weakest: a busy node's stalls are taken off its delays, which hides 65 ms. With the zone's worst delay charged, that fault alone still took over 2 s in 2 of 3 such runs.
- At that load sound nodes were demoted for slow links too. Whether the quicker debt makes that likelier was not tested.
- The same scenario once stood for 16 s, which 18 runs did not repeat. The directory's limit cannot be the cause: 50 s have 200 polls at most.
- `short-day` and `slow-third` have yet to run whole on a quiet machine. With most voters slow, the verdict, the moves and each new extent are commits in a row. One entry for all would save about a second.
- S4, S10 and K31 stay open. They are about proving a copy or a disk current, which no sign of life can do.
