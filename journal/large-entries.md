# What a large repository entry costs

## The bad day's exports

`scenarios/bad-day.yaml` fetched 9,588 MB, against a limit of 7,000 that leaves out its greedy hosts. Its one large repository has 2,053.

That account is on the third largest host, and its entry takes over four minutes. The run's logs show who read that host:

| From about | Reader | Why |
|---|---|---|
| 30 s | Node 3 | The gap |
| 158 s | Node 1 | **Balance,** once that was no longer demoted |
| Before 207 s | Node 7 | **Balance,** since node 1 had become the leader |
| 265 s | Another | Node 7 was killed |
| 400 s | Any | All were killed |

Each new reader fetches the repository and begins again. The mover takes the costliest hosts first, so this one was among the first whenever its node gave any.
The results now list exports by kind of account, and the largest accounts' fetches with their times.

| Option | |
|---|---|
| Let the old reader go on | A copy is amended by the commits that its node submits, so that is [another design](repository-entries.md#options) |
| Pass the export to the new reader | It lacks the commits around the move, and consumers still get everything twice |
| Never move a host that owes records | A large host always has some account whose export is broken, and any host could pin itself to an overloaded node |
| Readers report what they hold | A new leader moves hosts before it has heard, and a change of leader is just when they move |
| **Rank such a host lower:** an eighth of its cost while it owes, and a thousandth while an entry of over a megabyte moves | Chosen. Every voter knows both from the log. It bars nothing, and once a node's other hosts have gone, there is seldom a reason to move this one |

`TestARepositoryIsNotFetchedAgainBecauseAnotherNodeReturns` had two fetches on each seed before, and has one. A small bad day of eight nodes, 170 s and 800 MB fetched it twice: at the gap, and after the kill of all.
That run has no other verdict, since it lacked a consumer of records.

## Memory

The guess was that the download costs it. Heap profiles show nothing of the export. Of 68 MB more in the live heap, 45 were the edge's four seconds, which hold each piece as stored and again as JSON. The collector doubles that.

**Pieces now take their room from the oldest live events,** down to three seconds. A consumer that is three to four seconds behind during an entry reads from the edge's files or a store.

`scenarios/refetch-crowd.yaml`, with the gap at 55 s and ended at 88, on 16 cores of a quiet machine, with its data on disk. The other 16 ran `refetch-kill`. Three runs each, in turn, with resident memory read twice a second.

| | Growth by the scenario's rule, MB | Of the mean, MB | Median p99 of a second after the gap, ms | The worst second's, ms |
|---|---|---|---|---|
| Before | 223; **284**; 124 | 183; 233; 112 | 46; 38; 61 | 182; 52; **4,091** |
| After | 193; 173; **281** | 124; 149; 175 | 40; 37; 38 | **2,000**; 52; 48 |

The host took a quarter and a third of the CPU time in the first and third runs before, and the third had a p99 of 451 ms before its gap.

The rule compares the highest reading of 80 s with the highest of 2 s. With no entry a node swings by over 100 MB, as it builds each segment and collects its heap.
On a loaded machine, with 20 consumers and one run each, the rule gave 95 MB for a repository of 1 MB, and 134 for one of 700, which had 213 before.

A second series had the gap at the scenario's own 70 s, and ended at 100. Two nodes ran side by side, with their data on disk and in memory, and the host took under 1% of the CPU time.

| | Growth on disk; in memory, MB | Of the mean, MB |
|---|---|---|
| After, as above | 114, 74, 126; 132, 168, 196 | 56 to 91 |
| And at 4 MB/s instead of 8, with the export written back | 97, 124, 97; 107, 95, 113 | 32 to 67 |

Half the pace saves about 25 MB and doubles an entry's time, so it stays at 8. The p99 of a second was about 37 ms before and after the gap, and at most 68 after it but for one second in five of the twelve runs.

**A wrong guess** was that such a second, of 2 to 4 s, came from the kernel writing 2 GB back at once. So a large export is now synced every 4 MB. But the second came again with that, and with no disk, always 7 or 8 s after the strike.
The progress line takes the last 1,000 commits, timed or not, and the account's own dozen parked ones are released then. That is by reading.
The sync showed neither a gain nor a cost to the feed. It stays for kernels that write back after the usual 30 s, which was not measured: these machines' image waits ten minutes.

## Through a kill

`scenarios/refetch-kill.yaml` has two readers beside one node with the other roles, since a crowd may not be cut off. Each reader is killed once, under 6,000 commits/s of 5.6 KB and 300 consumers.

One run, with a retention of 100 s and more time to settle, on a machine with a load average of 50 to 70: **clean.** The app had a true copy of 153,913 accounts, after one `#sync` and two exports. The worst 10 s had 979 ms, before the gap.
A first try had a retention of 45 s, which the starved app overran, and no verdict.

On the quiet machine, ended early, the worst second after a kill had a p99 of 76 to 91 ms in the three runs after the change.

## What is left

- `refetch-crowd` has not been run whole since. Its rule looks at 80 s, and these runs at about 30.
- The greedy hosts' exports were 42 GB in that bad day. Their accounts write more during a download than a copy may hold, so the entry fetched again, [until that was ended](pacing-large-exports.md#exports-that-nothing-could-use). A host's allowance of 32 GiB is each node's own, and begins again at a start.
- A host that moves during a resync's download has it fetched again for the entry.
