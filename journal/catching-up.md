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

## What is left

- Run that scenario alone, with a disk for each node, and explain the stall.
- The rate of a transfer is fixed, so it can fill a slow link.
- A start with a long log, or with a cold page cache, was not timed.
