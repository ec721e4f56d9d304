# Where a zone's loss goes, and survivors that are slow

## The problem

[On nine machines](target.md#what-fills-a-survivor) a silent cut of the leader's zone cost 1.9 s, nearly all of it before the first receipt.
On [starved ones](target.md#with-slow-readers-relieved) it cost 25 and 44 s, and the survivors made it worse in three ways.

## The hosts' side

The guess was that the dials were late, or in the wrong order. They were neither: the leader already lists the costliest first, and on those machines all 10,100 were over 1.4 s after the cut, for 1.2 to 1.9 core-seconds on each survivor.

So each batch logged the stages of its oldest event, on nine nodes on virtual time: 20,000 commits/s, 600 hosts, and 2 ms and 65 MB/s between zones. Computing takes no time there, so what is left is waiting. One seed each.

| Seconds after the cut | Before | After |
|---|---|---|
| A new leader | 0.28 | 0.26 |
| Writers give up the first store | 0.43 to 0.46 | 0.45 to 0.47 |
| The survivors' own hosts get seqs again | **After 0.6** | Before 0.6: 5,200 of them |
| The lost nodes' hosts are dialled | 0.59 to 0.64 | 0.59 to 0.68 |
| Events take under 0.2 s again | 1.4 | 1.0 |
| The latest event | 0.83 | 0.78 |

- **A writer waited for the lost zone twice.** With five voters a record needs three copies. After 400 ms the writer turned to its spare extent, which had another store of that zone, and waited for the leader's verdict.
  Its next extent then went through the log behind thousands of moves, and its backlog met the dials and the consumers' return.
  Now a store's silence keeps new extents out of its zone for a second, if the others can hold three copies. When only one store had failed, that costs a second of extents in two zones.
- **The budget is at its floor just when the moved hosts need it**, from about 0.8 to 1.5 s, since the consumers that return are late. It was so on five of the six machines too. And 40% of the traffic lived on the budget without any fault.
  The second column also has the changes to hosts' own pace, after which next to none did. The last two rows are probably their gain.

Not built: the leader's list of silent nodes in each heartbeat's reply. It would reach a writer 0.3 to 0.5 s after the cut, which is no sooner.

## Slow survivors

Each was staged on nine nodes on virtual time, after the cut of the leader's zone, in `test/regress/zones/survivors_test.go`. The logs of the real runs are lost, so that these were their causes is inferred.

| Seen | Cause | The rule now | Before; after |
|---|---|---|---|
| A feed was 37 s behind, and not demoted | A crowd, a surge, or peers 250 ms behind excused any lag. And two late edges of six spared each other | Load excuses 1.3 s beyond three times the median, and a drain 2.5 s, which is as long as it waits for an edge. The worst go first, while two others are left for each | Over 3 s in two seeds of three; 1.9 to 2.2 s |
| A survivor closed all its consumers as cut off | In a slow election, a peer with no leader counted as ahead. And with the lost zone among the four that are asked, one answer that took 200 ms made the edge a minority | A peer with no leader is no place to go. An edge that hears most voters is not cut off | Two of six closed, in one seed of three; none |
| Consumers were shed to and fro | The share was the mean of all edges, so the crowded ones shed to those that were later still | Only edges that are twice as quick count | Nine moves in each of two seeds; none, until the others had room |

The judge's test had required that one edge of three, two of six and three of nine keep their work though 30 s behind, and that a drain excuse 3 s. Those cases were the fault, and now require the opposite.

## What is left

- A starved survivor that has a crowd is left after about 1.6 s, so its consumers still miss 2 s by a little.
- A consumer chooses its next edge, which may be a late one. That one only passes it on once it has more than the share.
- An edge whose feed keeps up while its compression does not is still not judged.
