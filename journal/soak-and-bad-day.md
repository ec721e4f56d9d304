# The soak and the bad day

Segments, the archive, seq jumps and demotion had met only killed processes on one machine. These runs gave them real power cuts, which drop unsynced writes, and 30,000 hosts under TLS at 6,000 commits/s with a mean frame of 5.5 KB.
Every relay node was a virtual machine with 4 cores (AMD EPYC, family 26, with AVX-512 IFMA), 16 GiB of memory, an 8 GiB data disk and 20,000 open files. The network's tunnels use those cores too.

- The soak is `scenarios/machines/soak.yaml` on three all-role machines, with seven more for the simulator. It was scaled down: 6 to 15 minutes in place of an hour, a retention of 2 or 3 minutes in place of 10, and no rolling upgrade.
  The faults were kills, SIGTERMs and pauses of 0.3 to 5 s, power cuts of one node and of all, partitions (both ways, one way and partial), and 30 s of a bad link or of a disk with 50 operations a second. Some overlapped.
- The bad day is `scenarios/machines/bad-day.yaml` on eight machines, with 15 for the simulator and one for SeaweedFS. The bad link had 50 ms of delay, 30 ms of jitter and 5% loss.

## The runs

| Run | Commit | Accounts | Faults | Outcome |
|---|---|---|---|---|
| Soak 1, 6 min | 5fe9e35 | 1.5 M | About 25 | **Failed.** The nodes declared each other down without end: term 106, and 1.3 M events behind a minute after the load. Stopped with no verdict |
| Bad day 1, 39 consumers | 5fe9e35 | 1.5 M | To the third lost machine | **Failed.** A flood filled the disks, and the same cascade followed the first lost machine: 38 terms in a minute. Stopped |
| Soak 2, 6 min | 2804cae | 1.5 M | About 28 | **Failed**, with 2.2 M events: 46 lost, 2 forged and 2 needless resyncs (see below). Worst-10-s p99 206 s. Once the log had expired, a takedown was needed to end the last replay |
| Bad day 2, 39 consumers | 2804cae | 1.5 M | All, with silenced machines for destroyed ones | **Failed.** p99 50 s during a flood, and the feed stood still for minutes on full stores. Stopped |
| Bad day 3, 300 consumers | 2804cae and fixes 1 to 3 | 15 M | All, the bad link for 95 s | **Failed.** Live p50 5 s under the laggards. The spare had no room for the state, so the cluster waited for its dead voter after the power cut. Stopped |
| Soak 3, 15 min | As bad day 3 | 15 M | About 50 | **Failed**, with 5.5 M events: 48 lost (the five examples are all `move_back`), and 2 commits thrown away by a resync. The stores were full from 200 s on, with 3 GB of state beside them, so the delay grew to 429 s. Peak memory 8.2 GB |
| Soak 4, 10 min | 7f821a4 before its rebase, with fixes 1 to 4 and 7 | 1.5 M | About 30 | **Failed**, with 3.7 M events, only on `move_back`: 14 lost and 2 needless resyncs. p50 0.6 s, worst-10-s p99 69 s. Memory stayed under 4.6 GB, and extents between 3.3 and 5.2 GB |
| Bad day 4, 300 consumers | 38f4d3d before its rebase, with all fixes but 6 | 1.5 M | All | **Failed** P4, with 3.3 M events. Until the edge was destroyed p99 was mostly under 1.4 s, and 5.8 s at worst. Then it reached 324 s, and 4 consumers fell out of the window. The drain took 416 s. Two flooding hosts lost 4 commits, and the run is invalid since hosts overran their replay window. The wait for missing events was 1 minute in place of 10 |

No relay process ended by itself in the logs that were kept, and no verdict found a repeated event, a difference between consumers, or an event from an old host. No final replay read anything: in the soaks the log had expired during the wait for the missing events, and for the bad day the reason is unknown.

## What broke

| | Symptom | Cause | Change |
|---|---|---|---|
| 1 | Nodes were declared down in turn | Dialling 10,000 hosts fills the cores and overflows the link's queue (30,000 packets and more were dropped on a node). A node that is silent for 600 ms loses its hosts, which are dialled again | While any node has just been given over 1,250 hosts, down takes 5 s and nobody is demoted. Handshakes that take turns (818f577) had already made it much rarer |
| 2 | Only 17,000 hosts were connected for a minute | After two failures in a row the one trusted reader had all hosts, and sockets for 16,000. Rebalancing moves 1,000 in 5 s | Nodes report their sockets, and the surplus moves at once |
| 3 | One host put healthy consumers 50 s behind | Its valid records of 1 MB passed at 100 to 200 MB/s, within its share of the disk | While the backlog is limited, a host's bytes beyond 32 KiB a frame pass at 1 MiB/s. The same flood then left p99 under 700 ms |
| 4 | Full stores never freed themselves, with a working bucket | Later drafts held the room for rewriting, and the oldest could not be written or copied. This was inferred from the files on the stores | Only the two oldest drafts may lie on a full store. Only a unit test shows this: no later run with the change filled its stores |
| 5 | Live consumers were 5 s late under 40 laggards | The laggards' floor came to 1.8 GB/s on one edge, so the budget never applied | The floor gives way while live events are 250 ms late |
| 6 | Consumers of records gave up while resuming after a power cut | The search for a time halved its way through the jump, in about 45 calls to the leader | It steps over jumps. This came after the last run |
| 7 | Two forged commits were delivered | By every sign the simulator's fault: it forged a record by setting a letter to z, which it could already be | It flips a bit |

For 1, patience that grows after each false alarm was the more general rule. It was not built, since a real pause looks the same, and a second failure would then break P4 even on an idle cluster.
For 3, a limit on all of a host's bytes would have to be near 1 MB/s to spare the edges, and would slow every backlog.

Two guesses were wrong. The kernel's memory for TCP was never short. And the 50 s in run 2 were first blamed on a healthy host that queued behind the flood.

## What is still open

- **A resync passed over two valid commits** in soak 3. Both followed a gap, 5 to 8 s before a power cut of all nodes, and were resynced 14 s after it. The likely cause, found by reading, is that a jump doubts parked commits until a store confirms them, and a resync passed over the doubted ones. It now waits for up to two minutes. A unit test shows that, and no soak has run since. A late commit that closes the gap in that time still drops the doubted ones behind it.
- **Hosts that repeated one large commit lost their later ones** in bad day 4. Most likely change 3 paces those repeats too, though they reach no consumer, until the host drops what follows.
- Bad day 4 downloaded 40 GB of exports, where the one large repository has 2 GB. This was not looked into.
- **The checker cannot pass a soak whose faults come from outside.** `migrate/move_back` commits at the second host, and moves back 2 s later. A relay that is down or behind then refuses that commit, as P3 says it will. The checker excuses this only in outages that it knows of. It was not loosened.
- **Two edges of 4 cores cannot carry the mixed crowd.** Each sends about 450 MB/s with its cores full. Once the third was destroyed all consumers fell behind, and after the power cut the backlog's credit stayed at its floor. The eight-machine layout needs a fourth edge or larger ones.
- A flood of frames under 32 KiB still has no limit by default.
- A store may fill a disk that a spare sequencer shares. The spare then cannot take a state of 2.9 GB, and never votes.
- Three nodes of 4 cores that do everything gain only a few thousand commits a second on a backlog, so one fault in 9 s is more than they recover from.
