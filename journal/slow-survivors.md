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

## On nine machines

Two runs of the thin target had these changes, the new own pace and that log. Both were clean, at a worst-10-s p99 of 1.25 and 1.21 s. The machines were new ones, so the gain over 1.9 s is not that of any one change.

| Ends, in seconds after the cut | First run | Second |
|---|---|---|
| A new leader | 0.26 | 0.33 |
| The survivors' own hosts get seqs again | Before 0.6 | Before 0.6 |
| The three verdicts | 0.59 to 0.85 | 0.60 to 0.68 |
| The median busy host is connected, after a dial of 50 to 100 ms | 1.09 | 0.80 |
| The latest event of a busy host has its seq, of which 1.1 to 1.2 s passed before it was read | 1.50 | 1.37 |
| Events take under 0.3 s again, but for one quiet host's | 2.0 | 1.8 |

So about half is the silence that a verdict asks for. A shorter one was not tried, since starved machines would be taken for dead.

## On one machine

These ran on a quiet machine of 32 cores, with TLS and frames of about 5.5 KB, shortened to 20 to 28 s and at most 600,000 accounts. All figures are worst-10-s p99s.

**`target.yaml`, with a cut in place of the kill.** Survivors' hosts had seqs again before 0.6 s, and the lost ones' busiest were connected at 0.6 to 0.8 s. The latest events of those took 1.1 and 1.2 s, and the consumers had 1.96 and 2.00 s, and 2.2 and 2.4 for the worst class.
So there the rest is the consumers' return: all 10,000, on a quarter of the target's cores. One run before the changes had 3.1 s, but its election took twice as long.

**`crowds/cold`.** With `Rejoin` allowed the last core, one run had 2.9 s, and 5.9 for the worst class, against 8.6 and 8.7. It still misses 2 s. The other changes were in that run too, but its two edges have no zones and no peer to shed to.
Only machines of up to three cores do this. On a larger one the core is a small gain, and without an idle one Go polls the network only every 10 ms.

**`loss-at-peak`, with only the kill.** The two ran in turn.

| Dials | All | Small hosts |
|---|---|---|
| As they are | 0.74, 0.66, 0.81 s | 3.8, 3.2, 3.0 s |
| At eight times the weight, and not yielding after a turn | 3.1, 2.6, 3.1 s | 2.8, 2.5, 2.9 s |

That only moves the delay to everyone, so nothing was changed. A run before these had 0.54 and 2.4 s.

**Its roofline.** A dial took 1.4 to 1.7 ms there with the server's half, and held a slot for 0.75 to 1.1 ms on the nine machines. At 0.75 ms, a survivor's 4,650 take 1.75 s of both cores, from 0.4 to 0.6 s after the kill.
So the last host is connected after 2.2 s at best, with the feed stopped meanwhile. The feed needs 1.6 of the 2 cores. The miss is within twice that 2.2 s, but the p99 has a somewhat lower floor than the last host has.

**`short-day`, whole, once.** It was clean at 1.29 s, and 1.22 for small hosts, so it misses its goal of 1 s. The lossy node alone was demoted, once.
Six spans of 5 s passed 1 s, of which one came before that fault. They were not traced, and no roofline was measured. The host withheld 142 core-seconds, beside 4,400 that were used.

## Slow survivors

Each was staged on nine nodes on virtual time, after the cut of the leader's zone, in `test/regress/zones/survivors_test.go`. The logs of the real runs are lost, so that these were their causes is inferred.

| Seen | Cause | The rule now | Before; after |
|---|---|---|---|
| A feed was 37 s behind, and not demoted | A crowd, a surge, or peers 250 ms behind excused any lag. And two late edges of six spared each other | Load excuses 1.3 s beyond three times the median, and a drain 2.5 s, which is as long as it waits for an edge. The worst go first, while two others are left for each | Over 3 s in five seeds of six; 1.8 to 2.5 s in twelve |
| A survivor closed all its consumers as cut off | In a slow election, a peer with no leader counted as ahead. And with the lost zone among the four that are asked, one answer that took 200 ms made the edge a minority | A peer with no leader is no place to go. An edge that hears most voters is not cut off | Two of six closed, in one seed of three; none |
| Consumers were shed to and fro | The share was the mean of all edges, so the crowded ones shed to those that were later still | Only edges that are twice as quick count | Nine moves in each of two seeds; none, until the others had room |

The judge's test had required that one edge of three, two of six and three of nine keep their work though 30 s behind, and that a drain excuse 3 s. Those cases were the fault, and now require the opposite.

The first test at first let 100 KB/s through to any of three nodes, and failed in four seeds of eight. At that speed the feed often kept up, so it did not stage its case. It now has 50 KB/s, and a node that is no voter. But two of those failures were the relay's, so that case is back as C3, in `TestACrowdDoesNotExcuseAStoreWithANarrowLink`.
The worst-10-s p99 passes 3 s in only 3 of 27 runs, up to 4.4 s. So the test also demands a demotion within 1.5 s, which none of 18 seeds had.
Without the crowd, four seeds of six meet every demand, and the p99 is at most 1.3 s. In one the demotion came later, and in one a sound node closed its consumers or was demoted; neither was traced.

## A second reading

A model-run review that had written none of it read these rules.

**An edge that heard only followers kept its consumers for 11 s,** where it had closed them after 0.7 s. Cut off from the leader and the other edges, it took the followers' answers for an election.
Their view shows it as down, which takes a leader, so that now ends the excuse. It closes them after 0.9 s, and the worst-10-s p99 fell from 10.7 to 0.6 s, in three seeds each.

**Demotions for a late feed are bounded, but not always by a third.** In the judge's test bed, one to three crowds made any edge that had them fall behind, and moved on whenever it was demoted.
In ten minutes that cost 7 to 24 demotions. At most 1 edge of 3 or 5 was out at once, 2 of 4 or 6, and 4 of 9. With every edge overloaded there was none.

## What is left

- **A crowded node with a narrow way in stays a store while its feed keeps up.** In one seed that delayed other readers' events by 1.8 s, and the p99 passed 3 s. A crowd should excuse only the edge's role.
- **When that node led, a sound one was demoted** for its link to the leader, a second before the leader itself was.
- A starved survivor that has a crowd is left after about 1.6 s, so its consumers still miss 2 s by up to a quarter.
- A consumer chooses its next edge, which may be a late one. That one only passes it on once it has more than the share.
- An edge whose feed keeps up while its compression does not is still not judged.
