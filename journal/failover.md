# Failover within two seconds

## The budget
Two seconds must cover an election, noticing a dead node, and dialling its hosts, one after another if the roles share a machine.

- **Every voter hears every heartbeat** (10 a second), so a new leader already knows who is silent. The 600 ms of silence and the election
  run side by side, not in a row.
- **Calls to a leader end with its term.** A paused leader closes no socket, so a call to it would wait for a timeout. The client cancels every
  call in flight when a heartbeat's answer shows a higher term.
- **A false alarm is safe.** Declaring a node down ends its session in the log. Its batches in flight are refused whole, and its hosts are read again from
  the committed cursors. So the timeout can be short.
- **Hosts move at once, copies and votes after 30 s.** Copies are placed whole holders first, so a store that returns gets its extents back and the copying stops.

## Measured
Fourteen 2-core virtual machines (3 sequencers, 4 ingest, 4 stores, 3 edges), 2 ms round trip, 6,000 commits/s of 5.0 KB from 2,000 hosts, 3 consumers.
One fault every 10 s, each lasting 4 s. The figure is the p99 of the worst 5 s, which is stricter than the worst 10 s.

| Fault | p99 |
|---|---|
| None | 63-112 ms |
| Ingest: power loss; paused; cut off | 556; 521; 668 ms |
| Store: cut off; power loss | 86; 83 ms |
| Edge: cut off; paused | 617; 675 ms |
| Leader: paused; killed | 457; 380 ms |
| Another voter cut off | 107; 101 ms |
| **The ingest node's return, after it was cut off** | **1,920 ms** |

## What was wrong
- **The return cost more than the failure.** The node's heartbeats got through as soon as the partition healed, and the leader handed it a quarter of the
  hosts. The likely cause of the stall is that its other connections were still backing off; that was not traced. The leader now rebalances only 5 s after
  the last change of membership. In the 102 random faults that followed, five of them this one, the worst 10 s had a p99 of 1,139 ms.
- **Rebalancing seemed to feed itself.** With 10,000 migrations, 2,000 hosts saw 13,000 to 15,000 connections. A moved host is read again from its cursor, which a doubted
  event can hold back for 30 s, and those replays counted as load. They no longer do, and light loads must differ twofold before anything moves.
- **One node declared down under overload makes the overload worse.** Five all-role machines that could not carry 6,000/s declared each other down again and again, and
  delivery fell from about 4,500/s to under 1,000/s for ten seconds. Nothing was lost. The cure was to cut the cost (`small-machines.md`), not to lengthen the timeout.

## With misbehaving hosts
The figures above had only healthy hosts. An independent fault check added migrations, rotations, forgeries and old hosts that write on, and four faults passed 2 s.
It ran on one shared 32-core machine (load average 20 to 80), with a network namespace for each node, 60 hosts and 5 KB frames. The figure is the p99 of the worst 10 s, and each is one run.
The columns name the changes below. The last figure of each row is from a run of the whole check, in which every promise held.
Runs with * had 8 of the cores, which other work also used.

| Fault | Before | 1 | 1, 2 | 1, 2, 3 |
|---|---|---|---|---|
| The leader loses the outside (3 nodes, 4,000/s) | 4,914 ms | | 2,969* | 1,122*; 909; 980 |
| A follower cannot dial its peers (the same) | 920 | | 2,059* | 1,210*; 679; 606 |
| An ingest node loses the stores (11 nodes, 2,000/s) | 5,250 | 4,602* | 1,158* | 1,445; 1,018 |
| An ingest node loses the voters (the same) | 3,138 | 1,362* | 936* | 971; 803 |
| The leader is drained (5 nodes, 2,000/s) | 2,037 | | | 303; 85 |

**1. Skip what was relayed.** A doubted event holds its host's cursor, and the next reader verified and stored all that followed it.

- *Let the cursor pass a doubted event.* A failover would then lose a true event that waited for a lagging directory, and resync a faultless account. Not built.
- *Skip all up to the host's furthest claim.* Accounts overtake each other, so events below it may be unclaimed. It would lose them.
- *Skip those whose rev is not above the head.* That hides the first sign of a rewind, if the last reader had yet to claim it.
- **Chosen: skip a commit that is old both by rev and by the host's seq of the account's last relayed commit.** The sequencer would do nothing with such a claim, so nothing can be lost.
  The identity query carries both numbers, and no disk format changed.

`BenchmarkOneHostReadAgain` takes 5.5 CPU-seconds a GB against 28.4 for a backlog, the test's host included. With 32 cores it is no faster (8.8 against 8.2 µs a commit), since one socket is then the limit.
Reusing the skipped frames took it from 30 and 45 µs to 19 and 25 on eight busy cores.

**2. Notice a broken link sooner.** The guess was that the fence's hand-over was slow. It took 0.65 s, and the faults were elsewhere.

- Silence began about 1 s late. The likely cause is that hosts can send until their windows fill when only the way out is cut. A fall to a quarter of the usual rate now counts.
  That is also how a backlog ends, so the probe tries the last host heard as well as the directory. Otherwise an outage of the directory could strand one node after another.
- A node with every host waited for the head to move, which only it could bring about. It now greets the stores when a batch has waited 250 ms. A shorter wait with no probe would move hosts whenever disks are slow.

Detection fell from 2.3 to 1.1 s for the outside, and from 4.4 to 0.9 s for the stores. A dead store refuses at once, so at first killing every store stranded both ingest nodes, 66 ms apart. The verdict now waits for the view.

**3. Keep a doubt from beginning again.** The cursor was thought to be at most 30 s old. But each new reader gave a doubted event a fresh 30 s, so with a fault every 7 s it need never advance.
An event that an earlier reader passed is now refused once the directory has denied it 30 s after it was made. The age is the gap to the host's latest event, so a slow clock on the host does not shorten it.

**What is left:** the download of up to 30 s of each held host, which loopback makes look cheap. A second connection from the furthest claim would avoid the wait, but would have to merge two streams in each account's order.

## Growth with the number of nodes
On one 32-core machine with other work on it, 200 commits/s, a consumer on each edge: 51 processes took 5.8 cores, and 200 took 10.3. A sequencer took 0.48 of a core in both,
but the machine was saturated in the second run, so that says only that they kept up. No node was declared down, and the checker was clean.
