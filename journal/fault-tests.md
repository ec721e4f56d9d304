# The fault tests that had no verdict

All runs shared a machine of 32 cores with other work, so no time here is for the record. Limits, workloads and seeds are unchanged, except in the copies that are named as such.

## Runs

| Scenario | Commit | Verdict |
|---|---|---|
| `restart-storm` | 18af47d5 | Clean. The largest node had 2,414 MB of the 2,500 allowed: 950 MB of live heap, doubled by the collector. It drained at 63,000 commits/s |
| `many-nodes` | Just after a2c0d3ba | Clean, with a worst p99 of 1.04 s, of which 0.8 is the directory's limit |
| `bad-day` | Just before 8f1631e9 | **None.** The machine ran out of memory at 300 s. Until the directory's outage, the witness's worst second had a p99 of 1.1 s |
| `faults/mixed`, nine runs on starved cores | 18af47d5 | **Two lost 8 events each** |
| `soak` at a sixth of its length, accounts and windows | 18af47d5 | **1,046 of 3.7 M events lost**, in 52 faults |

## A move that overtook an account's first commits

Every one of those losses was of an account that wrote two or three commits and then moved, while its old host's reader was behind. P3 refuses them, and owes a `#sync`, since the new host's chain builds on them.

The rules believe a former host only if it shows the very rev on which the chain begins. Refused one by one after 30 s, the last commit does. But a new reader inherits only where the events lie and their *lowest* rev, and refused them all by that.
What is set aside now has its highest rev too, and the refusal covers the range. The highest alone would not do, since an old host may write on.

It needs a relay that is behind at a move, and a second fault within 30 s. Quiet runs of `faults/mixed` had passed.

## A repair that took a minute

The last commit of a quiet host is made up for only after 30 s of silence, and each new reader counts from zero. After a restart of all, the mover evened the readers out for some 20 s, and on virtual time moved one such host three times.
It now leaves a host that is being repaired, unless that sends an event a second and so needs no silence. Keeping the count in the sequencer was not built: only a fault would still gain by it.

## The loss of a zone, just after a voter was seated

Nodes call only voters, so a new one has heard nobody. If it then won the election, it gave the lost zone the 2 s meant for nodes that start together, and `faults/zones` took 3 s. A new voter wins often, since it has not yet learnt to be wary. Load only made the seating late enough to meet the fault.

## Starved nodes

Nine nodes on two cores, with 3,065 consumers under TLS at 1,000 commits/s, stood for a minute, and sequenced about 80 commits/s for 40 s after the load had ended.

1. A node that had stalled for 220 ms was demoted for its links, and closed its consumers. Twice its stall was taken off a probe's time, and that faded in 150 ms, while probes took up to 800. What a stall has beyond 50 ms now counts six times, for a second. Short stalls count as before, or they would hide a lossy link.
2. Handshakes waited their turn in order of arrival. Once that line was longer than the consumers' patience, each was made for a client that had left, and the hosts' dials stood in the same line. Clients now have their own, the newest goes first, and one that has hung up costs nothing.

## The five redesigns

The tests of faults on virtual time had 20 to 40 commits/s, at which no node promises a batch and no block is shared. Fourteen troubles were therefore staged at 300, against the leader and a follower: pauses, cuts and stalled disks that come and go just under each limit, and slow, narrow or cut links and a wrong MTU towards one peer or both.
All 28 were clean, with a worst p99 of 1.12 s. So were five seeds of random faults at 250 commits/s. Reading found no wrong answer in the frames, the beat or the shared forms.

## The simulator

- **The first cut froze every link**, while the proxies read the machine's sockets to learn who had called. With 30,000 hosts that took 0.6 s, and cost an election and every edge's consumers. It may be the earlier "3.4 s as the lossy link began". They now look when a connection opens.
- **Ctrl-C gave no verdict** while any fault was still to come.

### Making the soak fit

The plan was to judge as the run goes. But the checker writes nothing to disk. By arithmetic the hour's disk is:

| | GB | Now |
|---|---:|---|
| Three windows of 10 minutes, and the states | 55 | The same |
| The copy that `old_disk` keeps | 18 | Extents older than a minute are linked |
| The hosts' replay windows, in six parts | 32 | `--hosts-data` puts them elsewhere |

A fault that finds the disk full now ends the load, and the run is judged. The witnesses' records travel in pieces, and long runs collect garbage at a quarter of the heap.
So judging in windows was **not built**. Its excuses look up to minutes ahead, and each would have needed a proof that it is as strict. The checker's memory still grows with the run.
