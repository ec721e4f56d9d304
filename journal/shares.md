# A share follows what a node can carry

## The problem

[On full links](full-links.md), a starved survivor had an equal share or none. With none, the other five filled. Two sound nodes were then demoted within a second, one of them the leader, and the starved one got its work back, since it had rested and looked well.

A trace of the heartbeats showed what a full link looks like. The *quickest* of a node's probes took 20 to 100 ms for as long as its link was full, and under 5 ms otherwise. That is too little for the judge to act on soon: the starved node kept its queue for 17 s, and was then demoted wholly.

## The rule

`sequencer/shares` has one small state machine for each node: whole, falling, spent, holding, rising.

- A *strain* is a queue of over 15 ms on the node's quickest link, beyond its own stalls, or a lateness that less work could mend.
- After 0.5 s of strain its share falls by a quarter, or by half if the wait is over 250 ms. Steps are 1 s apart, and the least share is a quarter.
- It falls only while a third of the others have room, and one of those is not much weaker. A node has none while it is strained, or its feed, its typical consumer or its lost time is over 100 ms.
- A late feed or late consumers are no strain in the 3 s after a loss, or on an edge with a crowd, unless its links have a queue too.
- It rises each second while the node does under 70% of the work at which it was full. Beyond that it tries more after 15 s, and that wait doubles with each relapse.
- Hosts, the writers' extents, reads and consumers follow the shares. Segments still go by room, or a weak node's disk would stay empty.
- Where the others have under 60% of the cluster's power, a slow node is demoted only once it is spent. That needs no wait if its work has stopped, it mostly waits for a core, its delay is over a second, or none of its links is under 250 ms.

Shares are in the leader's reply to a heartbeat, and not in the state. So they need no version, and a node of 04992419 ignores them: it gets fewer hosts and writers all the same, and sheds consumers by its `EdgeShare`. Every voter keeps them, so an election does not lose them.

## What each step gained

These are single runs of the rig, on a machine that other work kept at a load of 30 to 65. The generator's p99 lag was at most 28 ms. Each row adds to the one above, but others' changes landed in between. Figures are worst-10-s p99s in seconds: all classes; the worst class.

| | Default | `--duplex` | Demotions |
|---|---|---|---|
| Proofs only where wanted, as a prototype | 11.4; 11.6 | | 5 |
| Shares | 2.8; 4.1 | | 0 |
| [Upkeep yields](what-the-feed-leaves.md) | 1.1; 1.9 | **32; 37** | 0; 3 |
| A lost probe demotes no survivor, and an edge sheds when its share falls | 1.1; 1.6 with `--seed 2` | 2.0; 2.5 | 0; 1 |
| A short queue counts in proportion, large hosts move, and those that lag are shed first | 1.1; 1.7 | **35; 49**, and 1.7; 1.9 with `--seed 3` | 0; 4 and 0 |
| A share rises while its node does much less | | 1.5; 3.6 | 0 |
| What a moved consumer has just missed does not yield | 1.4; 1.7 | 1.2; 1.5 | 0; 0 |
| A zone's nodes are down together | 1.2; 1.5 | 2.0; **2.2** with `--seed 2` | 0; 0 |
| No node is spent while its queue shrinks, and weak voters stand last | 1.0; 1.2 | **24; 33** | 0; 4 |
| Busy nodes have no room, and a crowd is no strain | 1.7; 2.0 | 1.6; **3.0** | 0; 0 |

**`--duplex` is not safe.** In two of its three collapses a starved node had won the election, as one had in the default run of 2.0 s. In the last collapse all three heirs shed at once, and the herd filled one node after another. The last row's rule spared two later runs that, but neither had a starved leader.

The floor is the control's 0.7 to 1.3 s: the verdict, and the 0.6 s after which consumers give up a silent edge. What is left above it is the first two seconds on a starved node that inherits a zone's consumers. Its link is full before anyone knows that it is starved, and its widest consumer is the worst class.

## What went wrong on the way

| Seen | Cause | Now |
|---|---|---|
| With nine nodes on two cores, most shares were at the least within 10 s | Busy cores delay the quickest probe too, on one node after another. That held for 11 to 69% of the time on each | A node's stalls are taken off, which leaves 0 to 3% |
| `--duplex` demoted two survivors in 7 s | A wait of over 250 ms that came *suddenly* passed for a fault. But a crowd comes suddenly too, and one lost probe takes that long | Only if no link is quicker |
| Without any such rule, a slow zone cost 2.04 s in `TestZonesOfThreeAreCutOffOrSlow` | Another zone had just returned, so there seemed to be no room | The rule above. And a returned node counts in part only while some node has proved weak |
| Sound nodes' shares fell 25 times in the replay of one trace | Copies keep a queue of 15 to 40 ms on any link that they use | Below 50 ms a queue counts in proportion. That leaves 4 |
| `--duplex` collapsed with no demotion | A herd that passed through sound nodes left them at 25 to 56% for 15 s. One node then had too much, and no taker that was as strong | The quick rise |
| The quick rise made 66 falls an hour in the model | It ended in the phase that tries more | It ends in holding: 25 |
| A weak node gave up 70 of 212 hosts, and little traffic | Its large hosts would have swapped two readers' ranks, it seems | A reader with a smaller share may do that, but not with a flood |
| A consumer of one shard was 3 to 5 s late after it was shed | Its new edge read the proofs as history, which yields | Events under 3 s old do not |
| A starved node came back with a whole share | It stayed late while idle, beside full peers, and so passed for broken and mended | That resets a share only where the others have room |
| A narrow reader was demoted just as its queue had emptied, in two seeds of ten | It was spent a second after reaching the least share | Not while its queue shrinks |
| A crowded reader with a narrowing link closed all its consumers, which failed `TestACrowdedReaderThatFallsBehind…` | At the least share it had shed 78 of 521, and so had no crowd of 500 to excuse it | For a weak node 250 are a crowd |
| A model-run check held a sound node at a quarter, by a route that had grown by 24 ms | The best round trip is remembered for long, so the rest looked like a queue | A strain under 40 ms that stays without the work is taken for the route |
| On nine machines a starved leader handed over to a voter with a share of 31%. Five terms took 9 s, and the run failed at 50 s | A lateness that is left to the share does not count against an heir | A voter under 60% stands last, and is the last heir. Not run again there |
| `target.yaml` had 18.8 s and 20 steps down, with 8% of the CPU time withheld. 04992419 had 4.9 s | Inferred: late edges were compared only with their peers, so busy ones passed for having room. And heirs closed a crowd that had only just come | The two rules above. That scenario has not been run with them |

| Option | Outcome |
|---|---|
| Shares in the view | Not built. Each step would be a commit, and none could be made during an upgrade |
| Shares from each link's measured bytes alone | Not built. A link shows its speed only while it is full, and a delay or a lack of cores shows in no count of bytes |
| A queue counts only beside the quickest third's | In the model all shares rose to whole under a general overload, since nobody stood out |
| A weak edge refuses newcomers | Not built. A consumer with one address would be locked out |
| Delete the budget of trials and the crowd's excuse | Not done. Slow disks and urgent waits still need the budget. The excuse keeps a crowd from being dumped at once, and only nine machines could show that it is needless |

## A zone's verdicts

On nine machines, the first node of a cut zone was down after 0.62 s, and the other two after 0.87 s. Heartbeats are up to 100 ms apart, and the later verdicts waited behind the moves of the first node's hosts. Nodes of one zone that fell silent within 150 ms of each other are now down together. Its gain on those machines has not been measured.

## Stalling cores

The rig with wide links, and less CPU:

| | All; the worst class |
|---|---|
| Nine nodes on three cores | 0.7; 0.7 s |
| Five nodes stopped for four fifths of the time | 3.0; 6.9 s, and live again within 10 s of the return |
| Nine nodes on two cores, twice | **42; 45 and 31; 32 s**, from the zone's return on |
| The same at 1,700 commits/s | **38; 39 s**, from 50 s on, with 34 steps down |
| That, once busy nodes have no room, on a quieter machine | **13; 17 s**, from the return on, with 3 steps down |

So stalls alone did not collapse it, and too few cores in all do. Two cores were full before any fault, with a median of 0.4 s. Six nodes cost less than nine, and were live. At the return the profile was flat: system calls had 22%, and rendering 8%. Copies do not yield there, since they go by the kernel's round trips, which busy cores do not lengthen. They were 24 of 98 KB a commit.

At 1,700 commits/s the six were live until the lost zone's seats and copies were made again. Two of them then waited for a core most of the time, and were demoted, which cannot help where all share the cores. **That way into the collapse is open.** What is missing is upkeep that yields to a late feed, and not only to a full link.

## A takeover's dials

In a half-size `loss-at-peak` (three nodes of one core, 14,000 hosts, 3,000 commits/s), a survivor's 2,330 dials take 1.05 to 1.15 s of its core. They get 25 to 35% of it, and so end after 3.5 to 4.5 s. The feed has about half, and a collection takes 0.2 s. For 2.5 s at p99, the last would have to end by about 3.5 s.

- Four times the weight, with 600 ms of patience for live events, left the dials' part as it was. It raised all hosts from 0.9 to 1.5 s. Most of the feed's work takes no turn at the gate, so a weight cannot take it.
- The new leader ended 0.9 s after the other survivor. It now gets a fifth fewer hosts.

## Not a regression

`TestWithRightClocksNoPauseOrPartitionMisdatesAnEvent` seemed to demote more nodes on a later tree than on 04992419. With ten seeds of twelve rounds each, and 40 s between rounds, 04992419 made 136 demotions, the tree before shares 142, and that with them 130.

## What is left

- A shed consumer goes to the next edge in its own list. So a herd walks the ring, and may pay 0.6 s for each dead edge on the way.
- In a drain only a delay of 2.5 s is a strain. So a starved edge with few consumers keeps them, and sets the pace.
- A node that is prompt again gets its whole share back, and so meets the next loss unprepared.
- One run of `bad-day` had 2.0 s, and 2.5 s for small hosts, where 04992419 had 1.3 s. It had seven demotions and seven steps down, and was not traced. Nor was a simulated run with 58 steps down and three demotions in 400 s.
- The lead does not leave a node for its small share, and a starved voter that has been prompt can still win an election.
- `TestHostsDoNotGoBackAndForthBetweenReadersWithNoRoom` failed in one seed of six before shares, and in one of sixteen on the way. At d4b0aff1 it passed 40. A simulated link carries each write whole, so a large batch makes it look silent.
