# A voter that is behind or empty

## The problem

The log was in memory, up to 1 GiB, and a snapshot was one stream that began again when either end restarted. At 20,000 commits/s the log grows by about 4 MB/s.
A state of 30 GB takes two minutes at 256 MiB/s, and four on a link of 1 Gbit/s, so it needs up to 1 GB of log behind it even with no restart.

## The log

| Option | Outcome |
|---|---|
| Raft's storage reads the disk | Not built. A slow read would hold up heartbeats, and the core would have I/O |
| A second kind of replication for old entries | Not built |
| Hollow entries | Chosen. The core keeps an applied entry's term and size, and gives raft blank data of that size. The link to the follower reads the real data just before it sends |

Entries that cannot be read are dropped, and their follower gets a snapshot. A long log's segments each get an outline, so that a start does not read gigabytes.
The log's limits now follow the state's size. The rule that borrowed memory after a snapshot in vain is gone, with its test; `TestAFollowerIsServedFromTheDisk` stands in its place.

## The snapshot

The leader makes hard links to the state's files, and the member fetches them. It pulls because a sender that has restarted seldom leads again.
Any leader whose log has the snapshot's entry lets that go on, and has it installed. A restart of the receiver loses the file in progress.
The source checks each file before it sends it, or one disk's rot would reach a second voter. The accounts' files are installed by links, and Pebble's part is written again, since an open store cannot take another's tables.

The stream stays for rolling upgrades, and for a sender with a full disk. It no longer outlasts its sender's term.

Two mistakes: a former leader's last call threw away a whole snapshot, which the test for K36 showed. And a learner that restarts leaves the group for a moment, so the leader could drop the log that its files need. It is now kept for 15 minutes.

## Measured

`scenarios/catch-up.yaml` without its reserved cores, once, at `c382b710`: 100 M imported accounts and 20,000 commits/s. Four nodes shared 32 cores and one disk with the simulator, and with other benchmarks of a higher priority.

| | |
|---|---|
| After 25 s away | It followed the leader 3.7 s after it listened, and had recovered after 5.2 s. Its files were in the page cache |
| Empty | 9.75 GB arrived in 44 s. It was killed after 11 s, and went on with 7.80 GB left |
| The live p99, by the second, in the last 17 s of that | 31 to 52 ms, but **199, 1,024, 1,385 and 2,225 ms** in the four seconds before them |

**The goal of 50 ms added is not shown.** The cause of that stall is unknown: the shared disk and the other benchmarks are as likely as the transfer.
The run was cut off at 122 s, during the install, so it has no verdict, and its earlier seconds were not kept. A copy with 1.5 M accounts and 1,000 commits/s was clean.
300 seeds of `test/dst` passed, with 1,726 messages filled from the disk and 1,002 snapshots of files.

## Measured again

A copy of that scenario with its faults 10 to 15 s earlier and 140 s of load, once, on a quiet machine of 32 cores. The 100 M imported accounts had their first sweep throughout, beside 20,000 commits/s of 5.6 KB.
The two other voters shared the disk. The store and the voter that caught up had their folders in memory, to stand for disks of their own. **The verdict was clean.**

| Seconds | The voter | Live p99 of each 5 s, ms |
|---|---|---|
| 0 to 35 | Well, and from 10 s on away | 105 to 438 |
| 35 to 50 | It follows after 9.0 s, and has recovered from the log after 13 s | 88, **376**, 90 |
| 55 to 95 | Empty. 8.6 GB arrive in 39 s. Killed after 12 s, it goes on with 5.8 GB left | 62 to 78 |
| 95 to 120 | It installs them and applies the log, in 23 s | 83, 98, **184, 182**, 110 |
| 120 to 140 | It votes again | 64 to 93 |

So the transfer adds nothing, and the stall of 4 s did not come back, here or in a run that was cut off at 111 s. That points to the shared disk or the other benchmarks, and proves neither.
**While the log is caught up, the goal of 50 ms is missed**, by about 50. Spikes as high as the 376 also came with no voter catching up. None was traced.

With 10 M accounts, five voters and the same rate, the source was killed 4 s into a transfer of 1.1 GB, which went on once it was back. The verdict was clean, and the p99 was 45 to 105 ms but for the failover's 445.
With 3 M it was killed after 1 s, and the next leader sent its own snapshot. That was clean too.

## The pace

A fixed 256 MiB/s fills a slow link. The receiver now asks for bursts of about 8 ms, and rests as long between them (`parcel.Pace`), and 2 MiB of log are in flight where 16 were.
Over a leader's link of 100 Mbit/s, with 200 commits/s, one run each, the p99 by the second was about 77 ms before the transfer. During it, it was 185 to 279 ms, and is now 110 to 212. The 70 MB took 8.0 s, and now 11.2.
On so slow a link the least burst takes 42 ms.

## After the loss of a zone

On [separate machines](target.md), 30 s after two of five voters were lost, the leader began snapshots to two spares, and a third when the zone came back.

| Seen | Now |
|---|---|
| One learner that was ready unseated both silent voters | It unseats one |
| An empty spare was chosen before a former voter | The one that sat last comes first. Its log is kept for 15 minutes, which costs up to a quarter of the state's size in disk |
| Learners that had been dropped fetched and installed their snapshots all the same | The leader stops asking, and the transfer then rests at the end of its file |
| A leader that a returning voter's fence had deposed took the last turn, and stood after 580 ms | It stands at once |

Two spares still get their snapshots together. One at a time was not built, since one slow receiver would keep the other waiting.

## What is left

- Trace the p99 while a voter applies a long log. Reading it for the follower is not paced.
- Pebble's part of a snapshot is written twice, and an old state stays until the new one is whole. So a receiver needs 1.4 times the state if it is empty, and 2.4 if not.
- A start reads up to 3 GB, so under about 400 MB/s it takes over 10 s after a reboot.
