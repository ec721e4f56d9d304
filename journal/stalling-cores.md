# Stalling cores

## The problem

`scenarios/target.yaml` had a worst p99 of 1.2 s while the machine's host withheld no CPU time, 3.1 s at 14%, and 88 s at 24%. Its p50 was 0.26 s then, so a few percent of the events were held. That run was not traced, and was not repeated with the rules below.

The flow's model and the [rig](full-links.md) show the same shape, by two causes.

1. **The flight took stalls for a queue.** Its base is the quickest trip, and it grows only while trips are near that. So it stayed at its floor, and the node read less than its hosts wrote, on idle cores. Small hosts go first, and large ones lost all the ground.
2. **A host that waited 5 s for its turn counted as returned,** since its lag had jumped between two looks. It then had a sixteenth of the others' turns, and waited for the latest edge like any backlog.

## The rule

Time that the relay takes is not counted against a live host.

- **In the flight.** A queue keeps moving, and a stall does not. So the longest recent part of a trip in which no receipt came is a stall, and twice what the node's live hosts send in that time does not count against the flight. Only live events and surges have that room. A stall counts for half after 5 s, unless trips stay as long and the flight is not full. From 2 s on it is an outage, and gives no room.
- **In the lag.** What an event has waited while receipts kept coming is no jump. Its host is then behind, as one that lost ground bit by bit: it keeps its turns, and catches up as a surge. After an outage of the node, its hosts have returned as before.

## In the model

One node has 200 small hosts that send 11 MB/s, and five large ones that send 8. One edge is always 1 s late. Cells are the large hosts' p99 over 90 s, in two seeds. In a stall, the node, two stores and the leader each stand still for a random quarter of the time. No host waits 5 s in the last column, so that is the first rule's gain.

| | The node can carry | Before | After |
|---|---|---|---|
| Stalls of 150 ms | 21 MB/s | 2.1, 2.3 s | 1.0, 1.0 s |
| Of 300 ms | 21 MB/s | 65, 69 s | 1.6, 1.7 s |
| Of 600 ms | 21 MB/s | 73, 64 s | 3.6, 3.8 s |
| Of 600 ms | 40 MB/s | 54, 9.5 s | 2.9, 3.6 s |
| Trips go from 20 to 500 ms | 21 MB/s | 5.6, 16 s | 0.5, 0.5 s |
| To 1 s | 40 MB/s | 19, 19 s | 1.1, 1.1 s |

The second rule's gain shows where the node carries only 10 MB/s for 12 s, and then 30. Cells are the time until the large hosts have caught up.

| Beside | Before | The first rule | Both |
|---|---|---|---|
| Nothing | 10, 11 s | 11, 11 s | 10, 11 s |
| One late edge | Over 120 s, twice | Over 120 s, twice | 10, 11 s |
| A backlog of 60 hosts | Over 120 s, twice | Over 120 s, 17 s | 17, 18 s |

`TestTripsThatWanderDoNotSlowADrain` uses 85% of the relay's rate over 12 seeds, and used 77%. The new tests are in `flow/stalls_test.go`.

| What lost | Outcome |
|---|---|
| The room as a floor of the whole flight | As good for live hosts in stalls. But a backlog fills it: after one stall of 1 s, live hosts had 520 ms for seconds, where they had 115 |
| That, for three stalls, and in probes too | The probe measured its own queue. Live hosts had 900 ms beside a drain, where 700 are allowed |
| A stall that is always forgotten | Once trips took 1 s for good, the room ran out, and large hosts were 6 to 13 s late |

## On real processes

Old is 2f71d103, and new is that with these rules. The rig's runs shared their machine with other work, and have frames of 5.6 KB. In the table, the generator was at most 33 ms late at p99. All but the last row use `tenth.sh`, and each loses a zone. Cells are the worst 10 s at p99 for all hosts, and in brackets for the small ones.

| `run.py` | Old | New |
|---|---|---|
| `--link 36 --stall 250 --rate 3000 --duration 60 --back 45` | 13.6 s (3.8) | 6.1 s (5.9) |
| The same with `--seed 2` | 26.6 s (4.3) | 4.5 s (4.2) |
| `--stall 200 --duration 70 --back 45`, on full links, twice | 40.1 s (21.7), 51.4 s (30.9) | **34.6 s (31.5), 18.5 s (15.1)** |
| No flag | 0.9 s (0.8) | 0.9 s (0.9) |
| No flag, with the relay's own constants | Not run | 1.2 s (1.1) |

In the first row other work had the cores 82% busy in the new run, against 45%. The old program did not collapse at 2,000 commits/s with `--link 36 --starve 0`: it had 3.4 s with stalls of 150 ms, and 3.1 s with 300 and no loss. Nor did a third of `target.yaml` on three nodes with stalls of 150 ms, at 5.8 s for small hosts and all alike.

These ran once each on six shared cores, and all were clean:

| | Old | New |
|---|---|---|
| `fairness`: the worst 10 s | 39 ms | 37 ms |
| `floods` | 206 ms | 146 ms |
| `lagging-hosts` | Not run | 819 ms |
| `outage-herd` at half its size: hosts that had caught up; the time until all had | 0.99 s; 11.2 s | 0.99 s; 10.4 s |

## What it costs

- In the model, a node whose cores are full with a backlog or a flood stalls for 1 s. From 1.5 to 5.5 s after that, live hosts have a p99 of 150 to 220 ms, and had 110 to 115.
- Where links cannot carry the live rate, their timeouts pass for stalls. More bytes are then on their way, and the delay is spread over more hosts. In the first pair on full links, the p50 passed 7 s about 20 s sooner. In the second it reached 8 s, against 5.

## What is left

- **Stalls on full links still collapse.** In the run that was traced, the survivors' feeds fell seconds behind and the window stayed shut. The links seem to be the limit there. It has no test.
- With every node stalling, a zone's loss misses 2 s on wide links too.
- A host that moves to another node while it is over 5 s late counts as returned there.
- The live rate leaves out the largest hosts, so a node that reads little else gets little room.
