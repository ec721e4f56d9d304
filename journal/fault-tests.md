# The fault tests that had no verdict

All runs shared a machine of 32 cores with other work, so no time here is for the record. Limits, workloads and seeds are unchanged, except in the copies that are named as such.

## Runs

| Scenario | Commit | Verdict |
|---|---|---|
| `restart-storm` | Just before 18af47d5 | Clean. The largest node had 2,414 MB of the 2,500 allowed |
| | 54af8ca4 | **2,569 MB**: about 1,085 of live heap, and 120% more for the collector |
| | The same, with the collector's default of 100% | Clean, with 2,162 MB. The three runs took 381, 313 and 350 µs a commit, so they do not show what that costs. By arithmetic it is a fifth more collections, about 1% |
| `many-nodes` | Just after a2c0d3ba | Clean, with a worst p99 of 1.04 s, of which 0.8 is the directory's limit |
| `bad-day` | Just before 8f1631e9 | **None.** The machine ran out of memory at 300 s. Until the directory's outage, the witness's worst second had a p99 of 1.1 s |
| | 2cf98898, on an idle machine | **Failed its limit on exports alone:** 9,588 MB against 7,000, which was not traced. Nothing was lost in 3.3 M events. The worst 10 s had 0.86 s, small hosts 1.18, and caught-up hosts 0.97 in both drains, of 13,100 and 14,100 commits/s. The slowest laggard did not reach the head under load |
| | 43e2a170 | **None.** Other work left it too little memory |
| | fe87adbb, beside work at low priority, with the hosts' windows on disk | **Clean**, in 3.3 M events. The worst 10 s had 0.97 s, small hosts 1.15, and caught-up hosts 0.99 in both drains, of 13,700 and 12,000 commits/s. [The large repository](large-entries.md) was fetched twice. Two greedy accounts, which the limit leaves out, took 29 GB more in eleven fetches |
| Its two drains alone, after outages of 12 and 15 s, with 600,000 accounts | Just before 78733365 | Clean. Hosts that had caught up had 1.0 s. It drained at only 8,100 and 10,500 commits/s, with half the nodes' cores idle |
| `faults/mixed`, nine runs on starved cores | Just before 18af47d5 | **Two lost 8 events each** |
| Six runs, less starved | 54af8ca4 | Clean |
| `faults/zones`, at load averages of 110 to 230 | Before 9721733f | **Three of three failed:** 4.1 s, 2.9 s, and 150 s while each node had under a twentieth of a core |
| | 78733365 | **6.6 s**, and two clean |
| | 6101970b | One run, clean |
| Ten minutes of `soak` from 83d8e9e, with all its misbehaviour, a retention of 2 minutes and 2.5 M accounts | Just before 18af47d5 | **1,046 of 3.7 M events lost**, in 52 faults. 18 GB of the relay's data at most |
| The same, twice | Just after a2c0d3ba | None. Starved by other work and by each other, they fell minutes behind, and were stopped |
| At 2,000 commits/s, with 10,000 hosts and 600,000 accounts | Just after a2c0d3ba | Clean, with 58 faults |
| At 4,000 commits/s, with 30,000 hosts and 1 M accounts | 6101970b | Clean, with 58 faults, though up to 100 s behind |
| **The whole hour of `soak`**, unchanged, upgrading from 83d8e9e | 198720ae | **Clean:** 21.7 M events and 227 faults. The p50 was 101 ms, and the worst 10 s had 18 s, and 22 for small hosts; the scenario overlaps its faults and sets no limit. The largest node had 6.2 GB, and the relay's data 67 GB at most. The last two events or heads came two minutes after the others |

## A move or a new key that overtook an account's first commits

Every one of those losses was of an account that wrote two or three commits and then moved, while its old host's reader was behind. P3 refuses them, and owes a `#sync`, since the new host's chain builds on them.

The rules believe a former host only if it shows the very rev on which the chain begins. Refused one by one after 30 s, the last commit does. But a new reader inherits only where the events lie and their *lowest* rev, and refused them all by that.
What is set aside now has its highest rev too, and the refusal covers the range. The highest alone would not do, since an old host may write on.

It needs a relay that is behind at a move, and a second fault within 30 s. Quiet runs of `faults/mixed` had passed.

Reading the same path for a new key showed a second loss. A new reader never refused inherited commits that failed with the directory's key, so an account with no head got neither a check nor a `#sync`. It now refuses them whenever the directory speaks against them.
Afterwards, 24 seeds on virtual time were clean, each with 90 moves, 60 changes of identity and random faults.

## A repair that took a minute

The last commit of a quiet host is made up for only after 30 s of silence, and each new reader counts from zero. After a restart of all, the mover evened the readers out for some 20 s, and on virtual time moved one such host three times.
It now leaves a host that is being repaired, unless that sends an event a second and so needs no silence. Keeping the count in the sequencer was not built.

**That is only part of it.** In six later runs of `faults/mixed` the last repair still came 35 to 55 s after the restart, though never more than 26 s after another, where 45 are allowed. A check that begins just after a connection opened waits 30 s for its backlog, and then 15 on a new one.

## The loss of a zone, just after a voter was seated

Nodes call only voters, so a new one has heard nobody. If it then won the election, it gave the lost zone the 2 s meant for nodes that start together, and `faults/zones` took 3 s. A new voter wins often, since it has not yet learnt to be wary. Load only made the seating late enough to meet the fault.

## Starved nodes

Nine nodes on two cores, with 3,065 consumers under TLS at 1,000 commits/s, stood for a minute, and sequenced about 80 commits/s for 40 s after the load had ended.

1. A node that had stalled for 220 ms was demoted for its links, and closed its consumers. Twice its stall was taken off a probe's time, and that faded in 150 ms, while probes took up to 800. What a stall has beyond 50 ms now counts six times, for a second. Short stalls count as before, or they would hide a lossy link.
2. Handshakes waited their turn in order of arrival. Once that line was longer than the consumers' patience, each was made for a client that had left, and the hosts' dials stood in the same line. Clients now have their own, the newest goes first, and one that has hung up costs nothing.

One run of each side by side, on cores of their own:

| | Before | After |
|---|---|---|
| Two cores, which the load alone fills; only the second change | The witness got nothing for two minutes | **Nor did it here, for a minute or more.** All events had their seqs by the end of the load |
| Three cores, and 20 hogs on each for 6 s | Worst p99 13.7 s; a node was demoted | 10.8 s; none was |

So sequencing now keeps its rate, and delivery on full cores does not. Consumers that give up after 600 ms come back as replays, which have a thirty-second of a handshake's weight.

## The five redesigns

The tests of faults on virtual time had 20 to 40 commits/s, at which no node promises a batch and no block is shared. Fourteen troubles were therefore staged at 300, against the leader and a follower: pauses, cuts and stalled disks that come and go just under each limit, and slow, narrow or cut links and a wrong MTU towards one peer or both.
All 28 were clean, with a worst p99 of 1.12 s. So were five seeds of random faults at 250 commits/s. Reading found no wrong answer in the frames, the beat or the shared forms.

## The simulator

- **The first cut froze every link**, while the proxies read the machine's sockets to learn who had called. With 30,000 hosts that took 0.6 s, and cost an election and every edge's consumers. It may be the earlier "3.4 s as the lossy link began". They now look when a connection opens, and ask for one socket. With zones every new connection had waited for that read, which under load probably explains why restarted nodes had no links for up to 40 s.
- **Ctrl-C gave no verdict** while any fault was still to come.

### Making the soak fit

The plan was to judge as the run goes. But the checker writes nothing to disk. By arithmetic the hour's disk is:

| | GB | Now |
|---|---:|---|
| Three windows of 10 minutes, and the states | 55 | The same |
| The copy that `old_disk` keeps | 18 | Extents older than a minute are linked |
| The hosts' replay windows, in six parts | 32 | `--hosts-data` puts them elsewhere |

A fault that finds the disk full now ends the load, and the run is judged. The witnesses' records travel in pieces, and long runs collect garbage at a quarter of the heap.
So judging in windows was **not built**. Its excuses look up to minutes ahead, and each would have needed a proof that it is as strict. The checker's memory still grows with the run: `BenchmarkJudgeSoak` takes 12 GB and 71 s on four busy cores for the hour's commits, without the records feed.

## What is left

- `bad-day` has not been run since [its greedy accounts' fetches were bounded](pacing-large-exports.md#exports-that-nothing-could-use). A run needs about 800 s and 90 GB of memory with the relay's data in memory.
- A snapshot's files outlived a kill just after its install, until the node had run for some minutes. In the soak that kept 3.4 GB. A start now removes those of a snapshot that its state has reached.
- On full cores, handshakes should give way to consumers that are in but behind. And an edge whose own process stalls still takes the leader's silence for a cut, and closes its consumers.
- A check's 45 s on a new connection, and a count of silence that outlasts its reader.
- After an outage of the directory the governors have forgotten their rate. One late edge of eight held all at the floor for 8 s.
