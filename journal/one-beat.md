# One beat

## The problem

Each ingest node closed a batch every 20 ms by its own clock. Each batch was an entry of the log, a poll of the order by three edges, a block, and a wake-up of every consumer. So nine nodes made 450 rounds a second for the commits that three carried in 150.

The floor is one round for each beat. These are messages a second at 50 beats, for three nodes with three voters and nine with five:

| | Three | Nine |
|---|---:|---:|
| Appends to two other stores, and their answers | 600 | 1,800 |
| Batches and receipts | 200 | 800 |
| Raft: an entry and its answer for each follower | 200 | 400 |
| The order, to three roots | 100 | 150 |
| The roots' reads of extents that they do not store, and the tree | 0 | 2,100 |
| **The floor** | **1,100** | **5,250** |

Identity queries, heartbeats and probes come on top. Appends, syncs and reads still grow with nodes, since each node has its own extent.

## The design

- **Phase.** A receipt says how long ago the leader's first beat was. A node believes the word that came quickest, so no wall clock is read (`cluster/beat`).
- **Promise.** A node with events in 7 of its last 16 beats promises a batch for the next, and sends an empty one if it must. The leader expects only those nodes, so an idle relay never waits.
- **Roll.** The leader proposes once all have come, or 5 ms after most have. A later batch goes with the next beat, and its node is not expected until it is back in step.
- **Blocks.** The leader remembers where its last 128 entries end, and edges cut live blocks there. So all edges at the head have the same blocks, which [shared forms](shared-forms.md) need.
- **The pushed order** is the leader repeating the edge's own request 64 times. A longer stream would let redactions and places grow old on their way to a slow edge.

| Not chosen | Why |
|---|---|
| The leader proposes every 20 ms, and nodes keep their own phase | By arithmetic, up to 20 ms more for every event |
| Edges read the order from their own replica | Only voters have one, a slow replica would hold its edge back, and only the leader knows orphans. It would save 100 to 150 messages a second |
| Blocks are cut where the records' times step | It needs no new field, but in a drain the times never step |

## Each step's own gain

Messages a second between nodes, on virtual time at 3,000 commits/s. A patch that was not kept counted them. One run each; sweeps add a few hundred to some.

| After | Three: all | Raft | Order | Nine: all | Raft | Order |
|---|---:|---:|---:|---:|---:|---:|
| Before | 3,408 | 1,431 | 588 | 11,079 | 2,709 | 450 |
| One entry a beat, and the pushed order (c527f5b1) | 2,204 | 693 | 100 | 10,063 | 2,180 | 100 |
| Polls in step, and no message that only tells of a commit (213f0750) | 2,047 | 506 | 100 | 9,091 | 1,252 | 148 |

Entries of batches are 50 a second on three nodes and on nine (`test/regress/beat`).

**Quiet hosts are read once a beat, by one goroutine** (a8fd84b5). Before, each frame started a goroutine, which read its socket twice. A host that brings 32 KB without a pause is still read at once.
Three real nodes on four busy cores at 4,000/s, one run each:

| For each commit | Before | After |
|---|---:|---:|
| System calls, and of those reads | 13.6, 3.6 | 11.0, 2.4 |
| Context switches | 5.2 | 4.6 |
| Reading hosts in the profile, beside verifying | 47 µs, 39 | 24 µs, 45 |
| All CPU | 603 µs | 599 µs |

So the counts fell, and total CPU did not show it. [Own frames in place of gRPC](own-frames.md) have their own entry. Making voters the leaves of the edges' tree (78604da0) was not measured apart.

## Latency

p50 and p99 in ms on virtual time, with `--plc-unlimited`, round trips of 1 ms and syncs of 1 ms. One run each.

| Nodes, commits/s | Before | After |
|---|---|---|
| 3, 20 | 6.1, 8.7 | 6.1, 8.7 |
| 3, 80 | 15.4, 27.8 | 13.5, 28.6 |
| 3, 350 | 20.7, 37.8 | 16.4, 27.0 |
| 9, 350 | 19.8, 34.5 | 18.1, 38.6 |
| 3, 3,000 | 16.5, 27.9 | 16.8, 27.9 |
| 9, 3,000 | 20.8, 36.8 | 18.8, 30.3 |

## What failed

- A node at first promised after four beats in a row, and a quiet node's batch waited for the busy ones. At 350/s the p99 was 46 ms. The promise now outlasts a few empty beats, and a batch that was not promised waits 5 ms at most.
- At 80/s, where nodes keep making and ending promises, the p99 was still 32 to 43 ms in one run of seven. Three guesses did not cure it, though each removed a wait: saved-up polls, no wait for a beat that has passed, and no grace from an empty batch. A trace then showed it: a stray batch's 5 ms ran out in the middle of a beat, and the node that came a moment later waited for the next. Such a node's batch now goes at once, and 30 seeds gave 25 to 27 ms.
- Polls of the directory were at least 20 ms apart, so they drifted against the beat: one run of nine nodes had a p50 of 29 ms and the next 19. At 15 ms apart, a stray event's poll held up the beat's, and the p99 at 80/s was 35 ms. There may now be two for each 20 ms, and four can be saved up.
- With a rate-limited directory one poll lets 360 batches through, which became as many entries and blocks: 587 reads of stores a second, from 38. Entries are now 2 ms apart unless full, which gives 59.
- Appends around the page cache, below 512 KB, took 12 to 27% more CPU with their sync, at 19, 56 and 170 KB. Reserving the file first took 11 to 20% less in that one probe. It was not built, since the store counts room by the bytes written.

## One node's drain: nothing was gained

190,000 commits/s on 8 cores leave 42 µs a commit, of which [verifying takes 20](roofline.md) with warm caches.
On three busy cores, drains like `make bench` gave 32,900, 35,900, 22,900 and 33,200 commits/s, at 85 to 92 µs. In all but the third the relay used 2.7 of its cores, and the simulator under 0.8 of one. In the third the relay was mostly idle when sampled, for a reason that was not found.

The last profile has verifying at 40%, readers 16%, ingest's loop 7%, packing 6%, appending 4%, and nothing else over 4%. So on three cores the limit is CPU, spread thin, and the loop is the largest serial stage. With the 20,000 new accounts of `make bench`, their lookups took about a tenth more.
Eight quiet cores were not measured, so whether the simulator or ingest's window of 48 MiB limits them is open.

## What is left

**Half the CPU, nine nodes within 1.4 times three, and a worst p99 of 150 ms are not shown here.** On a machine full of other work, whole runs of the crowd took 945 µs on three nodes at c527f5b1, and 1,542 on nine at c81e8b51 with 600,000 accounts. Both failed their checks, with worst p99s of 0.9 and 6.6 s. Eighteen nodes were not run.

- **Nine idle nodes used 1.2 cores under `perf`**, as much as 200 µs a commit at 6,000/s. Half is the Go scheduler and its monitor, for timers, heartbeats and probes that each have a phase of their own. Let them share the beat's wake-up.
- The leader reads hosts and serves consumers like any node, while every event waits for it. On nodes of one core it should shed both.
- Hosts' sockets are still in the runtime's poller, so each frame wakes an idle thread for nothing.
- The collector takes 40 to 50 µs a commit, with most of `--memory` unused.

## On a quiet machine

749d59ba against 83d8e9e, three alternating runs on 32 cores, all clean. [A table](earlier-figures.md#clusters-and-crowds) has each figure. The clusters ran `nine-nodes` cut to 4,000 hosts, 300,000 accounts and 32 s, with frames of 5.6 KB, so hardly any segment was written.
The machine's host withheld at most 1.1% of the CPU time.

- Three nodes take 0.72 of the old CPU, where the goal is a half. Nine take 1.9 times that, where the goal is 1.4. Both keep 150 ms.
- Since [951d4d05](shared-forms.md#results), nine nodes went from 1,592 to 1,546 µs, and three from 827 to 825, on another machine of the same kind. So the own frames and the later steps show no gain in the total.
- `make bench` drains 9% slower by the medians, with ranges that overlap. Its p99 at 6,000/s fell from 29 to 20 ms.
