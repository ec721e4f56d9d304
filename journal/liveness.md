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
| An edge that sent over 100 MB/s was excused any delay under 1 s. Under a crowd that is every node | Not while its consumers' pongs show no queue |

Six nodes on virtual time, 40 commits/s, the default directory, and a fault in the leader's zone. Each figure is the worst of four seeds, in ms, for all hosts or the small ones. *After* has the pledge and the first three changes, which were not timed apart.

| Delay each way | 150 ms | 200 ms | 300 ms | 500 ms | Cut off |
|---|---|---|---|---|---|
| Before | 1,484 | 2,175 | 1,804 | 1,779 | 1,561 |
| After | 1,408 | 1,408 | 1,740 | 1,516 | 1,344 |

## Wrong guesses, and options left

- **Debt at once as large as the probe's age.** One report can blame the wrong end of a link, and five tests of the judge failed. Even at twice the speed, noise moved the blame across a partial partition, so a demoted node now counts one late link more.
- **The lossy follower was thought to hide behind a flood's higher floor.** A trace showed its debt falling whenever its output passed 100 MB/s.
- **Handing over from a slow disk does not help if most voters have one.** The election took 1.5 s. The leader now waits 10 s then, and Raft's own rule is only for a disk that finishes nothing.
- **Voters that take turns at polling** would cut the 0.8 s. But they may share an address, and it would dodge the directory's limit.
