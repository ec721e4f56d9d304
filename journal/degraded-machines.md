# A degraded machine

## The problem

A dead machine cost 1.5 s at worst. One with a lossy link, a link held to 100 Mbit/s or a disk held to 60 operations a second cost 2 to 11 s for as long as that lasted,
with green health. A partial partition of five nodes stopped four edges. Heartbeats are small, and show none of these.

## What to measure

| Option | Outcome |
|---|---|
| Each node's real work alone: the wait for receipts and for the feed | Kept as one kind of evidence. Alone it cannot blame a leader, for whom all wait alike, nor say anything of a node that has no work |
| A round trip between neighbours on the connection that carries events, and a small appended sync | Chosen. Four links a node, whatever the size of the cluster. The delay counts from the link's own best, or every distant node would be demoted |
| Late consumers | Not built. A stranger with a slow client could have an edge demoted |

Late links are blamed greedily: the node with the largest share first, and its links then count against nobody else. That also picks one side of a partial partition.
Lateness adds up as a debt in proportion to the wait, so a stall is judged within a second and 65 ms within about four.

## Earning the work back

Idle, a narrow link looks healthy, so a timer alone gives the hosts back and repeats the fault. A ramp alone finds the limit by hitting it with real events.
So a rested node first carries its share of the feed as padding in its probes. The first version sent a fixed size every 25 ms and judged the delay. That was about 130 ms at 100 Mbit/s,
which passed while busy peers raised the floor to 250 ms, and the node was demoted again a second later. Each probe now carries all that fell due during the last, so the delay grows without bound.

## What was wrong

- **The wrong side of a partition.** Ties went by debt, and noise had given the leader some. Its side was demoted, the lead moved, and five 2-core machines took 13 s to catch up. Ties now go against nodes that the leader cannot reach.
- **Overload looked like a bad link.** A 2-core leader flooded with lookups had round trips of 300 ms. It was demoted, and so was each successor: seven elections in 20 s.
  A node with busy cores is now blamed only for links that take a second, and each demotion slows the next. The price is that a machine whose cores another program takes loses only hosts, through placement.
- **A leader on a bad link could not hand over.** Its successor never caught up, so it stood again itself, three times in one run. It now tells the successor to stand with the log that it has, and steps down if that fails.
  The hand-over fell from 0.6 to 0.2 s. The verdict may be lost with the log's tail, so every sequencer keeps the debts.
- **The close frame waited behind unsent events**, so a demoted edge resets its consumers after 150 ms.
- **An old success was evidence.** When a quiet cluster lost the outside, the first node to probe was demoted.

Both synced copies of a record can lie beyond a partition. Letting edges follow any other edge would have covered the live feed only, and risked cycles. A read through a third node also covers history and repair.

## One rule for an edge's source

Standby, hedge and trial were three machines with their own timers. Now a lagging source is raced by the next for 300 ms. The standby noticed a late parent after 10 ms,
at the cost of a call for each block; the race needs 50 ms of silence, or 100 ms of lag behind the leader. The effect on the tail of a large tree has not been measured.

Blocks in the tree use the segments' codec. On the 150 real frames in one block (`BenchmarkPackedBlock`, AMD EPYC, load average 27), an event of 5,458 bytes takes 2,898, or 296 without proofs.
Packing takes 18 to 19 µs, once, at the root. Unpacking takes 8.4 to 8.8 µs, or 1.2 to 1.5 without proofs. Live blocks hold fewer events, and will compress a little less.

## Placing hosts by load

A cost for each host would need its bytes in the replicated state, and would still miss slow processors and other roles. Instead each reader has a capacity, corrected every 5 s by its
machine's load against the mean, once any is over 60% busy. Three all-role machines of 2 cores at 6,000 commits/s were then 76, 77 and 74% busy. The gain in capacity has not been measured.

## Details that left the manual

A node is down once it is silent for 600 ms, or its port refuses connections. Its busiest hosts move first, and all have moved after 1.3 s. A new leader waits 2 s more for a node that it has had no chance to hear. A new or returned node gets up to 50 hosts a second. Ingest nodes other than the leader get equal shares, so give them like machines.

A node whose links or disk are much slower than its peers', or that cannot reach the hosts, is *demoted* within about a second. So is one whose link to the leader, or to the stores that it needs, is late by over 250 ms. It gives up its hosts, its consumers, the lead and new events, as far as other nodes can take them. If it has lost only the hosts it still stores new events, and if only the stores it may lead too. Its health is 503, and `cluster status` shows `degraded` with the cause.

It gets work again once its probes are within 40 ms of its peers', after a rest that doubles each time, up to 5 minutes. A restart ends the rest. Busy cores demote nobody, nor does a queue of under a second at an edge whose consumers take over 100 MB/s, or are over 500 and a third more than its share. At most half of the nodes are demoted for one cause. If all disks are overloaded, the busier stores can be demoted in turn.

If a node's events have waited 5 s for stores that are up, and no other node has taken its hosts, its health is 503 and the others warn.

With five voters an event waits for a third store, so that the feed can go on without any two nodes. A node that has reached no third for 1 s makes do with two.

A host that its reader cannot connect to is tried on the next node after 10 s, or after 5 minutes if it has not been read lately. The wait doubles with each move, up to 6 hours. If it then connects at once, it is kept from the nodes that failed for an hour, and one of those that has no other connection is given no host for balance for 5 minutes.

The voters replace a leader that is silent for 240 ms, or for 500 ms in the minute after an earlier silence, unless its port refuses. The logs give the cause of each change. The leader hands over to another voter when:

| The leader | And that voter |
|---|---|
| Is demoted, or has written nothing for 1 s or applied nothing for 2 s while entries wait | Keeps up |
| Hears too few nodes to carry the feed, or at most half as many, for 1 s | Hears more |
| Gets no answer from the directory's change feed, or its lookups keep failing, or it waits for the time and is not told it | Gets one |

A voter whose disk has taken nothing for 5 s, or that waits for others after a restart, has health 503 and shows as `not voting`. After `--repair-after` a spare takes its seat, as it does that of a voter with a full disk, or of one that takes no connection from the leader. A node whose sequencer's disk gives I/O errors exits.

## Measured

Virtual machines (AMD EPYC) whose network ran through tunnels on their own cores, with a round trip of 2 ms. 6,000 commits/s of 5.5 KB under TLS from 2,000 hosts, one whole-feed consumer for each edge,
each on its own machine. Each fault lasted two minutes, and each row is one run. *Lossy* is 50 ms of delay, 30 ms of jitter and 5% loss; *narrow* is 100 Mbit/s; *slow* is 60 operations a second.
The figures are the p99 of the worst 10 s, in ms. Health and `cluster status` named the node each time but the last, and nothing was lost.

| Machines | Fault | Commit | Worst | From the tenth second |
|---|---|---|---|---|
| 3 all-role, 4 cores | A follower is lossy | 70814a4 | 941 | 354 |
| | A follower is narrow | 70814a4 | 1,018 | 142 |
| | The leader's disk is slow | 70814a4 | 1,325 | 288 |
| | A follower's disk is slow | ed7e923 | 386 | 386 |
| | The leader is narrow | ed7e923 | 2,266 | 310 |
| | The same, with the quicker hand-over | 92929a1; 7e1a52d | 1,523; 1,350 | 161; 224 |
| | A follower with few hosts is lossy, and is demoted only after 8 s | 7e1a52d | 477 | 477 |
| 5 all-role, 4 cores | A partial partition, with the leader on one side | 70814a4; ed7e923 | 864; 1,178 | 245; 264 |
| | The same, with the leader reaching all | 70814a4; ed7e923 | 397; 178 | 219; 178 |
| | The leader is lossy | 70814a4 | 1,357 | 204 |
| 3 of each role, 2 cores | An ingest node is narrow; lossy | 70814a4; ed7e923 | 1,222; 499 | 314; 194 |
| | An edge is narrow; lossy | 70814a4; ed7e923 | 1,056; 1,318 | 397; 928 |
| | A store is narrow; slow | 70814a4; ed7e923 | 672; 947 | 216; 947 |
| | The leader is lossy; slow | 70814a4; ed7e923 | 624; 470 | 171; 339 |
| | A store is lossy | 7e1a52d | 947 | 947 |
| | The leader is narrow. It needs less than that, so it is neither late nor named | 7e1a52d | 296 | 296 |

**The aim of 250 ms from the tenth second is missed in 13 of 23 runs, and that of 1.5 s in two with a narrow leader.** Those are single windows; most were 50 to 200 ms. On the twelve machines, most were one consumer's lag while the first receipt stayed
near 50 ms, and the largest came at the same counts of events in every run, which points to the simulator's recording consumer. On three machines the first receipt was late too:
with one store demoted, no third copy hides a stall of either other. Neither cause was traced.

Three all-role machines of 2 cores ran ten minutes at 7,500 commits/s, which filled them and left hosts up to 30 s behind (70814a4), and ten at 6,000 (ed7e923). No node was demoted in either.
