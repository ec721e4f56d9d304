# A slow reader, a slow disk, and what a zone's loss costs

## The problem

[The target](target.md#the-last-runs) failed in three ways. A crowded survivor that lacked CPU time kept its hosts: 8.8 s. A node that was demoted for its disk sent its crowd to one neighbour: 2.4 s. And the loss itself cost up to 2 s.

## A slow reader

| Option | Outcome |
|---|---|
| Demote it, crowded or not | Not built. Its crowd would move too, which [cascaded before](after-a-loss.md) |
| Time its events from the queue's end | Not built. The window bounds that time while the hosts fall behind |
| From the read to the seq | Not built. The quorum's 200 ms are the same for all, and hide a ratio |
| From the read until they are stored, without waits for the directory, a host's limit or the consumers | Chosen |

A reader that takes 150 ms more than three times the median, for 600 ms, gives up a third of its traffic each second. It gets none of a lost node's hosts, and earns its share back over a minute.
No host of over a third of its traffic moves, since that would overload the next. Load needs no excuse, because only readers that are not overloaded take anything.

The judge and the mover have unit tests. Two readers of one core then carried 4,000 commits/s on a shared machine, and eight busy loops joined one for 15 s. The worst-10-s p99 was 7.2 s at 7e2488e7 and 0.88 s afterwards, with no demotion.
That is one run each, with other changes between them, and the moves were not traced.

## A slow disk

Each role now has a debt of its own, and a demotion takes the roles of its cause, and any other whose debt is due. So a slow disk leaves the consumers, unless the node's feed or links are late too.
With nine nodes on virtual time and a disk that stalls for 4 s, no consumer is closed.

Its hosts still move, since repairs need the disk. Its health stays 503: the first version said 200, and failed `faults/degraded`.

## What a zone's loss is made of

The times are after a silent cut, from the logs of three earlier runs on separate machines, and of one shortened `target.yaml` with 600,000 accounts on a shared machine.

| Part | Ends at |
|---|---|
| Noticing the leader's silence | 0.24 to 0.26 s |
| The election, and the new leader's start | 15 to 20 ms later, but twice 0.1 s or more |
| The fence | Adds about 10 ms to a batch, as ever |
| Writers go on without the lost stores | 0.3 to 0.77 s |
| The nodes are down, and their busiest hosts move | 0.6 s |
| The lost edges close their consumers | 0.6 to 0.75 s |
| The other hosts move | **1.3 s**, before any is dialled |
| Consumers shake hands and catch up | In the shortened run the worst-10-s p99 was 1.5 s, and **2.2 s** for the deflated whole feed, which failed it. The survivors' cores were nearly full for 0.75 s or more |

The wait of 1.3 s was meant for survivors with four cores in all. A step of moves is now 25 hosts for each of their cores. In the mover's test, 48 cores get 72% of a zone's hosts at 0.6 s and the rest at 0.9 s, where they had got 6% at 0.6 s.
The price is that a pause of 0.6 s now moves most of a large cluster's node's hosts. Neither was timed alone.

## `loss-at-peak`

In a profile both survivors' cores were full, and dials had only 30% of them, while the feed stayed within 0.3 to 0.6 s. A dial's signatures and key exchange were about 40% of it.
These are single runs of a copy with 600,000 accounts and only the kill, two at a time on a busy machine. The figures are the worst-10-s p99.

| Dials | All | Small hosts |
|---|---|---|
| As they are | 0.83 s | 3.0 s |
| At eight times the weight | 0.85 s | 3.0 s |
| Do not yield to the scheduler after their turn | 1.06 s | 3.0 s |
| Both | 1.22 s | 2.5 s |

The guess was that the weight decides. It does little, probably because much of the feed's work takes no slot. The last row is within the noise, as the unchanged relay had 2.5 and 3.1 s in two other runs, so nothing was changed.

## A second reading

A model-run review read these rules, [parking and filing](parked-consumers.md), the sweeps' rides on the beat, and one host's quick rise. It found no loss and no wrong answer, and the race detector no race.

**A hung disk held a replay for good.** The consumer that began to read a kept page waited in the disk itself, and was still pinged. Until a slow disk left an edge its consumers, the demotion had closed it.
The read now has a goroutine of its own, and while one is over a second old no other begins: giving up page by page would cost a second for each. The simulated disk stalls only syncs, so the test is the edge's own.
It costs one replay of records from the files about 6% more CPU time: 1,519 to 1,642 ns an event, where it took 1,470 to 1,506, in three alternate runs on a quiet machine of 32 cores. The rate stayed near a million events a second.

**A slow reader on whole nodes.** Computing takes no time there. Pauses of 130 ms in every 133 moved nothing, and a narrow link demoted the reader first.
So the test gives it 520 idle consumers, which excuse the link, and narrows its way to the stores by 4% a second. In 24 seeds it gave up 4 to 14 of about 20 hosts in one to three rounds, and none was demoted. Without the rule it was demoted in 3 seeds of 3.

| Staged on virtual time | Outcome |
|---|---|
| One of three readers is 260 ms from the others | It gave up hosts three times in 160 s, and kept one. One seed |
| Two crowded readers, whose links together carry, by estimate, a tenth more than the load | Hosts went back and forth, for up to 15 rounds in 80 s, since a reader that was overloaded a moment ago is given them too. 7 of 16 seeds missed 2 s |
| The same, and no reader is given more than its weight's part of all traffic | Up to 16 rounds, and 4 of 16 missed. That is within the noise, so nothing was changed |

Every run that missed had demotions for slow links. In those that were traced, each put all hosts on one link, which was then demoted in turn, and the p99 reached a minute. P4 asks for a machine to spare, and these had none.

## What is left

- With no reader to spare, a demotion for a full link makes things far worse.
- Whether one host's backlog passes from reader to reader was only read: its cost soon exceeds the third that may move.
- **`loss-at-peak` misses 2 s for small hosts.** Repeat the last row on a quiet machine, with `strangers`. A reader lines its new hosts up as they are told to it; see that the costliest go first.
- The largest part of a loss is now the moved consumers' catching up, with a quarter of a handshake's weight.
- `short-day` and the soak's overlapping faults were not run again.
