# The crowd, the bad day and the soak on separate machines

Every run has 30,000 hosts under TLS, 15 M accounts and 6,000 commits/s, with a mean frame of 5.6 to 5.7 KB. The relay's machines are virtual, with 8 cores (AMD EPYC with AVX-512 IFMA) and 32 GiB.
Their speed differs by up to a factor of two, and the network's tunnels take half a core to one of each. Each run starts from a copy of one import of the directory.

## Why some whole feeds got half their rate

[Earlier](bad-day.md), some consumers of the whole feed got half its rate from the first second, while the relay had cores to spare. Bare TCP had carried 4.4 GB/s in all, so the network had seemed innocent.

It happened again at fc6871e. The four consumers that were far behind shared one edge. Their sockets were limited by neither buffer, and had round trips of 60 to 150 ms on a path of 2 ms.
That machine's tunnels had windows of 13 to 24 KB to every peer, where a sound one had 100 to 260 KB. Bare TCP from it carried as little as 12 to 17 MB/s on a connection, and the feed is 33. About a third of the machines were like that.
The earlier test had added up many streams, which hides it. The guesses at `TCP_NOTSENT_LOWAT` and at the consumers' cores were wrong, and the relay was not changed.

**The relay's machines below were therefore picked** by such a test, with the eight in one zone. One stream carries about 250 MB/s within a zone and 65 between two.
Eight machines of 4 cores, the bad one among them, sent 5.5 GB/s of bare TCP to eleven readers. The eight of 8 cores were not measured that way, and each sent 700 to 940 MB/s at most under the relay.

## The mixed crowd

All eight machines read hosts, store and serve, and five vote.

| Commit | Run | p50 | Worst-10-s p99 | Small hosts' | Outcome |
|---|---|---|---|---|---|
| fc6871e | 4 cores each, 500,000 accounts | 195 ms | 1,011 ms | 883 ms | **Failed** the 100 ms |
| 5ea250a | Healthy | 45 ms | 120 ms | 113 ms | **Failed** the 100 ms |
| c501e4c | Healthy | 51 ms | 103 ms | 122 ms | **Failed** the 100 ms |
| c501e4c | The leader falls silent for good | 54 ms | 426 ms | 787 ms | Clean |
| daaddaa | 260 live, and 40 that join up to 4 minutes behind | 50 ms | 461 ms | 432 ms | Clean, at its limit of 2 s |

Four cores were too few: each edge compresses every form, which was 38% of its profile. With eight, the nodes used three to five.

The laggards had a machine to themselves. The live p99 was 75 to 90 ms before they came, 420 to 460 ms for 20 s, and back under 100 ms after 50 s. The p99 to the first receipt rose too, from 60 to 300 ms, so replays delay more than the fan-out.
Their machine used 7 of its 8 cores, so their rate says little of the relay. The slowest, of the whole feed from another zone, got 10,860 events/s.

## The bad day

One voter had 50 ms of delay, 30 ms of jitter and 5% loss from 30 s to 150 s. Another was lost at 155 s, and a node without a vote at 235 s. The bucket, an S3 server in memory, was cut off from 180 s to 240 s.
All eight lost their power and their unsynced writes at 330 s, and were back after about 70 s.
A lost machine was not really destroyed, since a third of new ones could not have carried the feed. It was silenced, lost its power, and came back a minute later with an erased disk.

The limit is 2 s for each of the three figures, which are worst-10-s p99s. The last two are for hosts that had caught up.

| Commit | Outside the outages | After the directory's | After the power cut | Its drain | Outcome |
|---|---|---|---|---|---|
| 5ea250a | Over 20 s | | | 7,000/s or less | **Failed**, and stopped with no verdict: [herds](herds.md) |
| e4d3cb2 | 1.2 s | 1.0 s | 1.0 s | 11,275/s | Clean |
| 6145f85 | **2.07 s** | 1.8 s | **14.6 s** | 9,510/s | **Failed** |
| c501e4c | **4.9 s** | 1.0 s | **8.0 s** | 8,569/s | **Failed** |
| eeccc9e | 1.98 s | **19.4 s** | 1.1 s | 12,078/s | **Failed** |
| 256650c | 1.2 s | 0.95 s | 0.99 s | 13,426/s | Clean |
| 256650c | 1.6 s | 0.97 s | 1.05 s | 12,264/s | Clean |

No verdict found a lost event, a commit of an old host, a difference between consumers or a `ConsumerTooSlow`. The lost voter was the leader, but for 6145f85 and the first run of 256650c. The first run had the greedy hosts at 50 frames a second, and the others at their full rate.

**Two diagnoses were wrong, or at best named a symptom.** The failure at 6145f85 was blamed on shedding, and that at c501e4c on the demotion of nodes with full links. Both were changed, and eeccc9e demoted no sound node. It failed all the same.

The first consumer's progress had shown the cause each time. In every stall it got only a few commits a second, whose age dated them to a flood of 1 MB records, up to six minutes before.
So up to 256 MiB of one host's records entered the log in one lump, on their way to over 200 consumers. The mean frame agrees: those three runs delivered 200 to 260 MB more than that of e4d3cb2, which was thus lucky.
By reading, the way in is the release of parked commits. The host overruns its window, its later commits are read slowly and parked behind the gap, and the resync releases them by their number with no regard to their bytes.
256650c lets large ones out singly, paced by their bytes and the number of consumers, and both of its runs were clean.
Their mean frames were 5,583 and 5,600 bytes, though, as low as the lucky run's 5,601. So fewer of those records were delivered, which the checker excuses for a host that overruns its window. Why was not traced.

## The restart storm

**No run was finished, so none has a verdict.** The disks held half of the hour's backlog: 10.8 M commits, under the mixed crowd. Each run was stopped to free its machines for a bad day.

| Commit | Ran for | Commits/s | Consumers |
|---|---|---|---|
| 5af942c, with the backlog dated as it was made | 3.5 min | 17,000 to 21,000 | All 30 of the whole feed were about 2 minutes behind. The relay took that backlog for the hosts' own pace |
| 2fe6a56, dated over half an hour | 1.5 min | 14,500 to 16,500 | One was 7 s behind |
| eeccc9e, the same | 5.5 min, and over 3.6 M commits | 13,200 to 15,500 | Three were up to 12 s behind |

At 13,200/s an hour's backlog would take 27 minutes, or 50 with new commits still coming. The machines sent 3.45 GB/s and used 4.5 to 6 cores each. That is 63% of the 5.5 GB/s of bare TCP, and the aim was 80%.

## The soak

Three machines with all roles, a retention of 10 minutes, and a rolling upgrade from a2066bc in the first minute.
One seeded schedule killed, stopped or paused a node for 0.3 to 5 s, without waiting for health, and followed a fifth of those at once with a fault on a second node.
Over that lay power cuts, partitions (both ways, one way and partial), and 15 s of a lossy link, of 100 Mbit/s or of a disk with 50 operations a second.
A power cut dropped the sequencer's unsynced writes but not the store's, which lay on a larger disk that could not do that. No disk was erased, and `skip-recovery` was never given.

| Commit | Length | Faults | p50 | Worst-10-s p99 | Outcome |
|---|---|---|---|---|---|
| 5ea250a | 10 min | About 50 | 47 ms | 9.9 s | Clean |
| e4d3cb2 | 25 min | About 135 | 54 ms | 46 s | Clean |
| c501e4c, eeccc9e from minute 22 and 256650c from minute 43 | 1 h | 365 | | | **Failed.** The feed stopped at 56:45, after about 345 faults |

**The hour failed for want of room for a snapshot.** After a lossy link and a restart, a voter was sent the whole state. Its sequencer had a disk of 8 GiB, and a restore needs the old state, the snapshot and the new state: 3.6, 2.9 and about 2.5 GB.
It waited for room, as it should. But from its next restart on it exited at once with the same error. The schedule then restarted the other two, which wait for its answer.
Five minutes later its snapshot was moved to another disk by hand, and the cluster had a leader 18 s after its start. No verdict was recorded.

Until then the nodes were level: from the tenth minute on, each ten minutes' peak was 5.3 to 7.3 GB of memory and 13 to 14 GB of stored events. A node used 2.9 cores on average.

The long waits came where faults overlapped and two of the three voters were away. In one, at e4d3cb2, a new leader sent its whole state of 2.4 GB to both followers, which were only seconds behind, and the feed stood for 15 s.
Such snapshots were sent on four occasions in the hour, and the last one ended it. [Snapshots](snapshots.md) has the causes and the fixes.

## The final code

These three ran once each at 73a679f, on new machines, picked as before. **None has a clean verdict.**

### The bad day failed by an eighth of a second

| Outside the outages | Small hosts | After the directory's | After the power cut | Its drain |
|---|---|---|---|---|
| 1.93 s | 1.21 s | **2.12 s** | 0.95 s | 9,738/s |

Nothing else was wrong, in 3.3 M events. The faults came later than before: the bad link from 64 s to 182 s, the leader's loss at 186 s, the bucket's from 200 s to 260 s, and the second machine's at 248 s. So the directory's outage ended with seven edges.
The bucket was frozen, and not cut off. The voters' stores lay on a disk that keeps unsynced writes.

Five of the eleven consumers' machines were in another zone, where one stream carried about 65 MB/s. That is the very least that the scenarios' README asks for. The outage's end sent 13,500 commits in a second, which is 75 MB/s, and five edges closed 25 consumers within 7 s.
Seven of the eight consumers that lagged most in the run were on those five machines. The record does not give the lags in that drain alone, so this cause is likely and not proven. The machines' budget did not allow a second run.

On one machine, with 21 cores for the relay and a load average of 50, the same day also broke P4 and nothing else: 20.7 s once the laggards had joined, and 2.4 s for small hosts. Both drains kept it, with 1.3 and 1.0 s.

### The last restart storm

Half an hour's backlog, 10.8 M commits, drained in 958 s under the mixed crowd, with all machines in one zone. All hosts were connected after 8 s. An hour's would take 32 minutes, or about 66 with new commits still coming.
No event was lost or wrong. One consumer of the whole feed had a link of about 32 MB/s under that load, and needed ten minutes more.
The verdict was a failure all the same. The directory's machine had been given up too early, so indigo could not look up the keys for its sample of 333 commits.

The machines sent 2.4 GB/s, which is 44% of the bare TCP above, with a third to a half of their cores idle. **The ratekeeper is the limit.** Sampled every 0.7 s, each node's budget climbed to between 4 and 7 MB/s, fell to its floor of 1 within a step or two, and climbed again, on all eight at once.
The median consumer's delay stayed under 55 ms, so the cut came from the worst slip or link. A cut takes up to 30% of the whole flow every 100 ms while its effect takes half a second to show. The next thing to try is one cut for each half second.

### The last soak

An hour, 21.7 M events, and 328 faults after the upgrade: 292 kills, stops and pauses, and 36 power cuts, partitions, bad links and slow disks. No node ended by itself, and no operator was needed.

One voter was kept away for three minutes at the 50th minute, to stage the earlier failure on the same disk of 8 GiB. Its snapshot began again with each new leader or restart, and arrived after 135 s. It was killed while restoring, found the disk full after its restart, dropped its old state, and recovered.
No other snapshot was sent in the hour.

**The checker failed the run for what a2066bc did before the upgrade.** A late fix had put the upgrade off until 5:32. There were 27 moves with no `#identity`, and 32 resyncs that threw a commit away, both of which this release has fixed.
The report names only ten, all from before the upgrade. The schedule had struck about 9 accounts with each kind of move by then, and 16 with each kind of gap. The counts were 9, 9 and 9, and 17 and 15, which leaves none for the other 54 minutes. Given as many strikes on one node, a2066bc alone had 27 and 34, and 73a679f none. That is an inference, and no clean verdict.

| | |
|---|---|
| Latency | A p50 of 63 ms and a p99 of 13 s. The worst 10 s had 36 s, since faults overlapped without waiting for health |
| Between faults | The first consumer's p50 went from about 72 to 82 ms, as its clock read. The clocks drifted by up to 111 ms |
| Memory | Sampled at the faults, each ten minutes' peak was 5.0 to 6.5 GB. The highest at any time was 7.0 GB |
| Stored events | 12.5 to 14.3 GB from the tenth minute on |
| The sequencer's disk | From 2.9 to 4.1 GB, and still growing slowly as more of the 15 M accounts wrote for the first time |
| Cores | 2.8 to 3.2 for each node |

A shorter soak followed on one machine, with the upgrade at 10 s: eight minutes, 1.5 M accounts, 41 faults and all 2,000 moves and gaps of the hour. It was clean.
