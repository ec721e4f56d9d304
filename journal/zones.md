# Zones

## The problem

A model-run check destroyed one zone of three, with nine nodes, and lost 1,031 of 42,756 delivered events: about one file in thirty had all its copies there. After one outage the voters settled as 0, 2 and 3, so the next stopped the feed. 7.5 bytes crossed between zones for each byte of feed. An edge whose route grew from 30 to 80 ms was demoted for up to an hour (F4).

## Two rules

1. **Take the next node from the zone that has the fewest so far** (`model.Disperse`). It chooses the stores of a new extent, the places of copies, the voters, and the peers that an edge asks whether it is cut off. A node without a label is a zone by itself, so an unlabelled cluster is a case of the rule and has no code of its own.
2. **What is saved is a `Spread` that covers `View.Need`**: two stores, in two zones once the stores name three. It replaced the counts of stores in the writer, in the swap of a segment, in the demotion of stores, in the room that is left, and in the refusal of a drain.

Nothing remembers that a zone was away. Each round compares the placement with what the rule gives, so a return and a new label need no event of their own.

| Choice | Other options, and why not |
|---|---|
| Two zones are needed once three are *named* | "Once every store is labelled" would let one forgotten label turn the rule off. Counting unlabelled nodes as zones would turn it on halfway through labelling a cluster of one zone, and stop the feed when two of them were down |
| Stores that are down count towards the three | Otherwise the loss of a zone would lower what must be synced |
| Five seats become three if five would give a zone the majority | With zones of 3, 1 and 1 no five seats survive. The cost is that only one machine may then fail |
| A zone with several stores down, and none to stand in, keeps its places for good | A patience of an hour was considered. After it the copy would still take half as much room again on the survivors, and slow the hosts. `cluster remove` is the operator's way to ask for it |
| A budget of 4 GiB owed for each store, and none for an extent with one live copy | A rate would need a clock and a guess at the disks. The first store back after an outage would otherwise be given its whole zone's copies, seconds before the others return |
| A slow zone is one suspect | In a ring of probes its nodes have quick links to each other, so each alone has a smaller share of late links than an innocent neighbour can |
| A far edge is one in a zone of only edges | Round trips would have to be inferred, and F4 is that inference going wrong. An unlabelled far edge is judged as before |
| The status counts unlabelled nodes as lost with every zone | Any other answer could be a false yes |

## Found on the way

- A demoted leader handed over to any voter. In a slow zone that was its neighbour, which gave up again 0.5 s later. It now leaves out voters that are late themselves.
- An edge that is cut off asks four peers whether they are ahead. With two of its own zone among them it took itself for the majority. In one run of nine nodes two edges closed their consumers 1.65 s after the cut, and the third 0.25 s later. The peers are now drawn over the zones, and the 200 ms for which one must stay ahead overlap the wait for a leader.
- A new node that took an address within two seconds revived the lost one by its first messages, for a second. The status would then have counted its vote and its copies. Only a heartbeat brings a node back now.
- The census counted a store that was only to get a copy as having it, so unreadable history showed as available after `--repair-after` (A2).
- The simulator's first way to find a connection's caller read every socket again at each miss. After a zone's partition, handshakes timed out behind those reads, and each retry made another. Nodes then stayed unreachable to the end of that run, which failed.

## Bytes between zones

For each byte of the whole feed, nine nodes, frames of 5.5 KB, on virtual time at 3,000 commits/s. A patch that was not kept counted each call's bytes.

| | 2,000 accounts | 200,000 accounts |
|---|---|---|
| Two other copies of each batch | 1.52 | 1.52 |
| Two other copies of each segment | 0.51 | 0.99 |
| Raft | 0.19 | 0.92, with every account new |
| Claims, order and heartbeats | 0.08 | 0.25 or more, likewise |
| Live reads | 0 | 0 |
| All, with headers | 2.45 | 3.99 |

The 2.45 looked like a pass, and is not one. So few accounts repeat their trees within a segment, which then takes a quarter of the frames' size; real ones take 0.52. With that, a steady state comes to about **3.0**. Real processes on busy cores gave 3.35 at 4,000/s and 3.44 at 500/s (`scenarios/zones/crossing.yaml`), where hedged reads cross too.

Reads no longer cross, so only fewer or smaller copies can help. The floor is 1.04: each of two other zones must get the feed once, and the best codec leaves 0.52.

| Option | Estimate | Outcome |
|---|---|---|
| Each zone makes its own copy of a segment from its own extents, and keeps it if its SHA-256 equals the first writer's. Otherwise it fetches | 1.9 | Built (`store/rewrite/remake.go`). It is another source for `disk.Mend`, so no command, format or rule of erasure changed |
| Two copies of a batch, or the third in the writer's zone | No gain | It looked like 0.76. But the third zone's edges then read the feed across, each root for itself |
| Raft's entries passed on inside a zone | 0.08 less | A hop on the live path |
| Send a segment's compressed text, and make only its hashes again | 2.25 | About half the CPU of the first, but a second reader and writer of the format |
| The segments' codec for batches | 2.45 | It is on the live path, and stores could no longer cut shards without decoding |
| Two copies of a segment that is on its way to a bucket | 2.45 | It helps only with a bucket |

**Its cost** is two more encodings, an estimated 40 to 60 µs a commit by [the codec's figures](segment-format.md). That was not measured. At 2 cents a GB and 4 cents a core-hour, the bytes cost 200 times as much. A cluster without labels does none of it. A store that has written three segments in a row is behind, and lets the others fetch.

It alone gave 3.12 and 3.34 on three overloaded cores. A count by call showed why: 0.42 were live reads. A store that was 20 ms late was shunned for 2 s, and every read then crossed. A read now waits 100 ms before it turns to another zone. With both, and cores to spare, `crossing.yaml` gave **2.36** in one run. The two gains were not measured apart on such cores. At that scenario's 500 commits/s, about 0.6 is heartbeats, probes and their headers, which do not grow with the rate.

## Runs

The checker was clean, and the worst 10 s under 2 s, in each of these. Real processes shared their cores with other work.

| Run | Worst-10-s p99 |
|---|---|
| `scenarios/zones/three.yaml` | 0.95 s |
| `scenarios/faults/zones.yaml`, on 3 cores | 1.61 s |
| `scenarios/zones/nine.yaml`, at 1,000 commits/s | 1.86 s |
| `scenarios/zones/labels.yaml` | 1.13 s |
| `scenarios/zones/far-edge.yaml` | 0.36 s |

The worst fault is the leader's zone being cut off. The old leader answers its own zone for another half second, its edges then wait a second for a new one, and only then do their consumers move. These figures are from before the changes to that wait. Nine nodes on 3 cores took 2.07 s there, with the cores full.

Once batches waited for polls that are 800 ms apart, nine nodes on virtual time gave 2.07 to 2.10 s. The first receipt stayed at 0.9 s. The rest was a consumer that tried two dead edges of the lost zone in turn, for 600 ms each. No relay can shorten that, so P4 now asks a consumer to try another zone next, and the test lists its edges that way.

With those polls, three nodes also failed at one seed of three, with 2.04 s, when the leader's links grew to 400 ms. It gave up the lead after 0.41 s, but the others heard its last heartbeat 0.2 s later and then waited 0.5 s more. A leader that gives up now tells the best of the silent voters to stand. And an edge that finds itself alone lets its consumers go after 0.6 s without a leader, not 1 s.

With five voters and that same delay, 5 of 15 runs still took 2.1 to 2.6 s. The test's delay was then lowered and the promise given a caveat. Both were wrong, and are undone: [the election was at fault](liveness.md).

## Details that left the manual

| | |
|---|---|
| Copies | Lie in as many zones as there are. A node without a label counts as a zone by itself |
| Saving | Once the stores name three zones, an event gets its seq only when two zones have synced it. With stores up in one zone only, the feed waits |
| Votes | Are spread evenly. If five would give one zone the majority and three would not, there are three |
| Reads | Go to the store in the reader's zone, and edges follow only edges of their own zone |
| A lost store | Its copies are made again in its zone, after `--repair-after` |
| A lost zone, or one whose disks fail | Its copies are not made again, since they would fill the other zones. Only an extent that is down to one copy gets a second. If the zone will not return, run `cluster remove` for its nodes. Empty nodes in it are filled by themselves |
| A slow zone | Its nodes are [demoted](../docs/load.md#slow-or-lost-nodes) together |

About 2 bytes go between zones for each byte of the whole feed, and nine nodes add up to 2 MB/s of their own. Clouds charge for both. To keep it so, each zone makes its own copy of a segment, unless rewriting is behind.

A store fetches at most 4 GiB of copies at a time, the least safe first.

## What a second reading found

A model-run review staged each of these on whole nodes before it was fixed, but for the third, which has a test of the planner.

| Find | Fix |
|---|---|
| The status counted the vote of a voter that got no entries, and said that the leader's zone could be lost | It asks Raft who has caught up |
| A zone whose disks hang is failing, not down, so after 30 s all its copies were made again in the other two | Any store that does not serve counts as away |
| So were those of a zone with one store, beside two larger zones | It is away if no third zone is left |
| A zone that lost only its way out held its hosts for 2.1 to 5.8 s. Below 160 frames a second, any lull used up a node's one probe in 5 s | The gap begins at 300 ms after each frame, and doubles. 0.8 to 1.5 s in 18 runs. A quiet node dials up to four more times for each frame |

A cut between just two zones, and one in a single direction, held as they were.

Not shown: a real network between zones, the full load, and a window of terabytes. The budget is tested only in the planner.
