# Fewer wake-ups, messages and rounds

## The problem

At ee316e5b, on Emerald Rapids, three nodes took 458 µs a commit and nine 816. One small node took 0.18 cores at 400 commits/s, and 0.07 idle.
The goals were 340 and 560 µs, 0.12 and 0.02 cores, and a drain on three nodes of twice one node's. This entry has the way from hosts' sockets to a block. Segments, compression and writes to consumers have their own.

`experiments/cost` measures all of it. No machine had instruction counters, so small steps are judged by messages, context switches and shares of a profile. Those come from a shared Ice Lake machine with a load average of 60 to 170, where the same work takes about twice the time.

## Where the time went

µs a commit at 3821b9cb, by `perf`, in the middle one of three runs on AMD EPYC without AVX-512:

| | Three | Nine |
|---|--:|--:|
| Sending between nodes | 73 | 258 |
| Scheduler and collector | 74 | 162 |
| Reading hosts, ingest's loop and packing | 44 | 51 |
| Extents; assembly | 26; 20 | 51; 32 |
| The sequencer | 47 | 93 |
| Verifying | 77 | 80 |
| Segments, JSON, compression and consumers | 220 | 257 |
| All | 597 | 1,018 |

Frames already went once to each node, beside their CBOR, in one write for each 127 KiB, and an edge already read its own store's copy with no call. So the leads that this work began with had nothing left to give.
Nine nodes sent 6,800 messages a second and 60 to 78 KB a commit. On the shared machine a KB cost about 2.2 µs at both ends together, and a message about 85 µs. Nearly all of a message's cost is cold caches: the CBOR library took about a microsecond for each field.

## What each change gains by itself

| Change | Its own effect |
|---|---|
| Hosts' sockets leave the runtime's poller (`system/idle`), which woke a thread for each frame that then waited for its beat | Two clusters of three side by side at 3,200/s, with and without: 633 against 654 µs, 579 against 591, and 539 against 564 with fewer page faults. Switches a commit changed by −0.36, +0.10 and −0.48. One node's drain took 140 against 146 µs, and 149 against 152 |
| A voter asks its own replica for identities | On nine nodes those messages fell from 357 to 175 a second, and on three there are none. It also takes a round trip from such a batch |
| The stores' polls take a beat's commit as their proof | Raft's messages beside entries fell from 857 to 695 a second on nine nodes. The guess had been 250. Of the rest, 200 are heartbeats, 200 the tokens for partings, and 300 were not traced |
| Ingest's rounds visit a silent host only when its ping is due | An idle node with 2,000 hosts: from 5.1 ms a second to 1.1 |
| A lone node looks for trouble each 200 ms (`View.Vigil`), and idle pauses share a wake-up | With the two changes for hosts above: from 1,204 to 582 switches a second, and the scheduler from 32 ms a second to 17 |
| The leader's rounds of hosts fetch fewer reports, and a lone leader evens out nothing | From 4.8 ms a second to about 1.4 |
| Repair scans silent hosts in turns of four | From 5.2 ms a second to 3.7, in a run where all else took a third longer |
| The window hears each 100 ms while the feed stands still | No fewer switches, since the fence still ticked each 50 ms. With that slowed too, an idle node makes about 540 |
| A short goroutine grows its stack once; a parent cuts a block's proofs once | They address 13 and 10 µs on nine nodes. Their gain was not measured apart |

An operator's ruling on a lone node first took 200 ms, since the stores' poll for rulings had become one of those looks. A test of a long list found that. The poll now waits for the next entry.

## Not kept

| Option | Result |
|---|---|
| TLS 1.3 records without package tls: one read for 128 KiB, and two copies fewer | Nine nodes' reading went from 95 to 66 µs, and their writing from 119 to 88, in a run with a sixth fewer bytes. That is about 33 µs of 1,160 for the same bytes. Reads fell from 8.3 to 6.3 a commit |
| The same CBOR from a plan for each type | From 59 to 39 µs on nine nodes, before heartbeats had a plan |
| Huge pages for the heap | 547 against 559 µs, with a seventh of the page faults and a worse p99. One pair |
| A build guided by a profile | 562 against 541 µs, and 625 against 639 |
| Repair scans all hosts in turns, from 600 on | A reset would be seen later on such a node. A test forbids that |

The first two are in `experiments/ownwire`, and were in the tree for a quarter of an hour. They are the largest gains that were found, 5% together. But each is a second copy of what a well-kept library does, which the project does not allow for speed's sake.

These were weighed only on paper. A buffer under package tls would save as much in calls as its copy costs. Storing frames without MinLZ breaks even on loopback, and loses on real links. More timer slack, a longer beat, and fewer probes or heartbeats all cost latency, when healthy or in a failover.

## Results

3271e135 against ee316e5b with `experiments/cost/compare.sh`, three times, on 32 cores of AMD EPYC without AVX-512 that ran nothing else. The new figures include that day's work on segments and edges.
The scenarios ran side by side and shared one disk, and the drains wrote to memory. In the third run the machine's host withheld 43 s of CPU time, and in the others under 5.

| | ee316e5b | Now | Goal |
|---|---|---|---|
| Three nodes, 50 to 70 s into the load: µs a commit | 593, 675, 684 | 485, 486, 516 | 340, or 0.74 of the old |
| Nine nodes | 966, 1,101, 1,086 | 883, 828, 924 | 560, or 0.69 |
| Three nodes: p50; worst p99, ms | 63, 64, 95; 358, 666, 1,376 | 51, 51, 55; 168, 193, 214 | No worse |
| Nine nodes | 82, 73, 147; 765, 778, 2,560 | 58, 57, 66; 230, 322, 522 | No worse |
| One node's drain, commits/s | 13,700, 17,300, 15,900 | 15,200, 14,600, 12,700 | |
| Three nodes' drain | 35,900, 25,200, 33,500 | 32,500, 29,800, 31,600 | |
| Three over one | 2.62, 1.45, 2.11 | 2.13, 2.05, 2.49 | 2.0 |
| The small end: cores | 0.199, 0.239, 0.234 | 0.139, 0.141, 0.172 | 0.12, or 0.67 |
| Idle: cores | 0.067, 0.069, 0.064 | 0.037, 0.038, 0.037 | 0.02, or 0.29 |

**Only the drain's ratio meets its goal, and the old program's median meets it too.** This machine is slower than that of the goals. As shares of the old medians, three nodes take 0.72 and the small end 0.60, which would do. Nine take 0.81 and an idle node 0.56, which would not.
The drains are no faster. One node's looked slower, so the two programs were also run side by side: 16,100 against 15,100 commits/s, and 14,400 against 14,100.

Five of the six clusters' runs failed the checker on latency, for either program, and on nothing else. Where that was repeated with the new one, some consumers were up to 3.7 s behind the first during the backlog with which the scenario begins. That has no `backlog_span`, so it counts as live events within the hosts' assured rates, which wait for no window.

## What is left

No stage of nine nodes is within twice its floor, and none is full.

- Over a third of their messages are heartbeats, probes and signs of life. Each is there for a failover's time.
- Each reader of hosts costs about ten messages and three syncs in each beat, however few its events. Three readers in place of nine would save about 75 µs by arithmetic, but load may not move work.
- An edge with a consumer of deflated frames takes them twice, plain and deflated.
- An idle node's profile has the scheduler at a quarter, the leader's rounds of all hosts and repair's at a sixth, and pings at a tenth without their wake-ups. The rest is the collector, the scrub and Pebble. With 30,000 hosts, those rounds are 3 to 5% of a busy leader.

The relay gained 543 lines and lost 108.
