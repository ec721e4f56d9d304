# One mover, and lateness as silence

## The problem

Three nodes of 2 cores read 28,000 hosts. A pause of one second cost 3 to 13 s, and 0.8 s with 1,000 hosts and the same traffic. The verdict had 9,300 hosts dialled elsewhere
and then moved back, and those 18,000 handshakes brought on the next verdict. Seven rules assigned hosts, and *settling* switched failure detection down to 5 s whenever they were busy.

## Moving hosts

| Option | Outcome |
|---|---|
| A later verdict | With none at all the pause cost 2.0 s, and a real loss would wait as long |
| All move at the verdict, and are dialled at 400 a second | 2.7 to 20 s for a loss. The handshakes must be avoided |
| **A node that is down keeps its hosts, and loses the costliest within a budget** | Chosen. 100 hosts for each 300 ms of silence, and the rest at 1.3 s. The first 200 carry over 99% of its traffic |
| One measure for slow moves, with a constant for each socket | Not built. The fewest moves would give a returned node its share in busy hosts alone, and leave the others 14,000 sockets each for the next loss. So busy hosts level the cost, and quiet ones then level the count, within one budget |

A host's cost is 64 for each recent event and 1 for each account, since at the network's peak about one account in 64 has written lately. No state or command changed.

A refused connection proves that a process is gone, so the leader tries the port after 200 ms of silence. A stopping node says so itself. Both lose everything at once.

Silence is counted on a clock that stands still while the listener is stalled, and any request from a node ends it. Replies do not: a node that can answer but not call would be up for ever, with hosts that it cannot relay.

## Demotion

Only probes count now. A late node gathers a debt in proportion to its wait, and the debt counts as silence does: a verdict at 600 ms, and the same budget for its hosts.
So one that was late for a moment keeps its quiet hosts. Each node also times a turn through its scheduler's queue, and twice that is taken off its probes. That replaces the thresholds on busy cores, and the slowing of each next demotion.

The test load is gone. A narrow link that looks well when idle gets its roles back after a rest and is demoted again, with twice the rest.
It has few hosts by then, and the other two stores sync first. In `degraded.yaml` no second of that relapse had a p99 over 150 ms.

## What was wrong

- **A pause ended as a demotion**, once settling no longer hid it: the peers' probes waited, and its own batches were a second old. A silent node is now left to the one verdict.
- **A lost node's hosts were dealt by weight**, so nearly all went to one survivor if the other had lately been away. Dialling is the cost of a loss, and is now shared evenly.
- **The echo lost its padding with the test load**, which changed its framing. In a rolling upgrade the two programs then could not probe each other, and the new one was demoted.
- **Slow moves stopped while any node throttled.** In the simulation, two survivors that could not carry 75% of three nodes' capacity then throttled for good, beside an idle node that was back.
  Moving only to a node with under half of another's cost left the split at 20, 40 and 40%, and they still throttled after 30 s. Now a node that throttles is given nothing, and may still give busy hosts. They recover in 20 to 23 s.

## Measured

The deterministic simulation has the real consensus, state, judge, mover and queue of hosts, with 28,000 hosts, 6,000 events/s, 200 µs an event, 500 µs a dial and disks of 200 MB/s. These are a model's figures.

| Trouble | Result |
|---|---|
| A reader and the leader pause for 1 s, ten seeds | 319 to 321 dials, of which about 20 are moves back. No other verdict. p99 over 12 s of 450 to 576 ms, and 0.9 to 1.2 s for small hosts |
| A reader is lost | Its hosts are all assigned at 1.3 s. p99 over 8 s of 594 ms, and 4.9 s for small hosts, which wait for the dials. 66 ms through its return |
| 1.5 times what the cores can carry | No move, verdict or election, and 99% of capacity |

Real processes on a busy machine, one run each, by the worst 10 s: `degraded` 1,011 ms, `partial-partition` 784 ms, `rolling-restart` 50 ms, `drain` 283 ms, `stalled` 54 ms.

## What it costs

- **A slow machine keeps its share.** Capacity is no longer learnt, so a reader with weaker cores, or one that shares them, throttles while its peers have room.
- **Overloaded disks can look like slow ones.** With the simulation's disks at 35 MB/s, three writers on six stores and 1.5 times the load that the cores carry, the stores with two writers were demoted in turn: four verdicts
  and six elections in 5 s. Nothing waits for a third copy, so nothing keeps its queue short. Comparing a disk only with peers that write as much might cure it, and was not built. Where all stores take the same writes, none stands out.

## The degradations that missed 250 ms

`degraded-machines.md` left 13 of 23 runs untraced. All 23 were made before the simulator's recording consumer reserved its memory (7271931). It grew one slice of 88-byte records,
and read nothing while that was copied. On two busy cores such a copy took 113 ms at 490,000 events, 339 ms at 1.2 million and 767 ms at 2.9 million.
That fits the misses that came at the same counts of events and showed in one consumer only. The runs were not repeated on separate machines.

The other suspect was that two stores hide none of each other's stalls. One run had three nodes of 3 cores on one busy machine, TLS, and a leader with a narrow link for 100 s.
Its worst 10 s had 1,370 ms. From the third second of the fault, the worst single seconds had 183 ms, at a relapse, and 221 ms, when the link was mended. So that did not show here, on a fast disk.
