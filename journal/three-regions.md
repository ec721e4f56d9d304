# Three regions

## The problem

Six nodes in three regions, 70 and 140 ms apart, lost nothing. But the p99 was 0.65 s, and the loss of a region took about 2 s. One election took 1.4 s, since two voters stood 100 ms apart and split the vote.

## The crossings

For an event that is read and consumed in the far region, in ms:

| Step | Before | Now |
|---|---|---|
| Asking for its identity | 140, after up to 140 behind the last query | 0: a voter of the reader's zone answers |
| Storing, with the third copy that five voters ask for | 140 | 140 |
| The claim's way to the leader | 70 | 70 |
| The commit | 70, or 140 if the far region led | 70: the lead moves nearest to a quorum |
| The order's way back | 70, and 140 more after every 64 replies | 70: the stream is renewed ahead |

A near voter is only a second cache. Its answer counts if it names the event's host, and all else goes on to the leader, so an old answer never speaks against an event.

| Not built | Why |
|---|---|
| Store and order side by side, for 140 ms less | A writer moves a record to another extent when a store fails. Its place would change after the leader had committed it |
| No readers in the far region | About 385 ms by the same count, and half of the hosts would move with the leader's region |
| No wait for the third copy | The feed could then stop for the loss of two nodes |

The directory's wait already overlaps storing, since it counts from an event's arrival.

## The loss of a region

- Voters stand in turns that allow for the round trip, the leader's zone last. One that backs a candidate waits for its vote, and of two requests that cross the earlier turn wins.
- A new leader sends all that it does not know to be committed, since a far voter lacks the last entries. Finding that out had cost 140 ms.
- A silence of over 5 s no longer makes voters wary of the next, which had cost 260 ms.
- A lost region's busiest hosts go to the leader's. With two regions left, the third copy lies in the writer's.
- A probe is allowed one more round trip, for a lost packet. Connections with a round trip of 20 ms or more ask for BBR.

A new leader serves 0.68 s after a cut, of which 0.42 are its three round trips. The steps were not timed apart.

## Measured

A quiet machine of 32 cores ran ee316e5b and 75df3658 in turn, three times. `zones/regions` and `zones/regions-default` had 12 cores each, side by side, with data in memory: 6,000 commits/s of 5.6 KB, and 336 consumers. No run lost an event or demoted a node. Figures are p99s in seconds, of 5 s or, for the second loss, of the worst 10 s.

| | Before | After | Must |
|---|---|---|---|
| Healthy, from 5 to 15 s, with `--plc-unlimited` | 0.65 to 0.68 | 0.39 to 0.40 | 0.45 |
| By default | 1.09 to 1.47 | 1.03 to 1.07 | 1.1 |
| The leader's region is cut off | 1.83, 1.65, 1.66 | 1.41, 1.39, 1.44 | 1.8 |
| By default | 2.06, 1.60, 1.65 | 1.48, 1.45, 1.49 | 1.8 |
| The next leader's is destroyed, 30 s later | 1.87, 1.87, 1.87 | **1.84, 1.93, 1.83** | 1.8 |
| By default | 1.97, 2.33, 2.12 | **2.62, 2.73, 2.97** | 1.8 |
| Bytes between regions for each of the feed, with both faults | 2.65 to 2.79 | **2.58 to 2.69** | 2.2 |

Later healthy spans by default had up to 1.18 s. With no fault, one run of 25 s on a shared machine sent 1.79 bytes, before any segment was written. To refill the destroyed region adds about 0.55, so with these faults 2.2 needs a better codec for batches.

## What is left

- **The second loss misses, and by default is worse than before.** In one log the first receipt took 1.5 s, and the consumers that had moved took longer. Each asks the far leader to confirm its cursor, and one edge shed twelve of them 1.2 s after the election. That these are the causes is inferred.
- **No run on separate machines was made**, since the table does not hold on one. So real TCP over a long, lossy path is untested. `scenarios/machines/regions.yaml` and `experiments/record` are for that run, and neither has been used.
- A model-run check saw 2.3 to 2.7 s where only the far region reached the directory, and 2.0 to 2.4 s where the leader's region had narrow links.

## A new leader's first second

The duties that grow with the state now wait a second before their first turn. At first every duty with such an interval did. A new leader then offered expired events, and a host's first sweep came before the collections to keep were chosen. `restateRulings` had taken 0.17 s of it. The gain was not measured. After a kill of all five nodes with 100,000 accounts, the first event came after 2.6 s on a shared machine: about 1.3 s to open and recover, 0.4 to elect, and the rest to dial. The 9 s of the bad day were not traced.
