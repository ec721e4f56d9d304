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

## Growth with the number of nodes
On one 32-core machine with other work on it, 200 commits/s, a consumer on each edge: 51 processes took 5.8 cores, and 200 took 10.3. A sequencer took 0.48 of a core in both,
but the machine was saturated in the second run, so that says only that they kept up. No node was declared down, and the checker was clean.
