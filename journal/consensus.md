# Consensus

The sequencer's log is etcd's raft library (v3.7) inside a pure core, `internal/consensus/core`. The library assumes that a
disk never forgets. Ours may come back from a backup, and the node cannot tell. Most decisions here follow from that.

All figures are from January 2027, on a shared 32-core VM with ext4 on a virtual disk, under a load average of 18 to 85.

## Recovery

After every start a node probes the others and takes no part in raft until all other voters have answered. It then votes only in
later terms, for logs as current as the best that it heard of, and stands only once its own log is one. "The voters" are those of
the most current log that anyone shows, so a disk with an outdated membership is led to the present one.

| Question | Options | Choice |
|---|---|---|
| Five voters, one silent | Three answers overlap every quorum. But the silent one may lead, hold a confirmation that the node has forgotten, and finish that quorum after the others have answered. | After 0.5 s, the three move 1,000 terms up and answer again. It costs an election, only while a voter is down. |
| A disk from when the node was alone | Trust it; wait for every `--join` address; wait for most | Most of the sequencers among them. Waiting for all would let one stale address stop the feed. With no addresses the disk is trusted. |
| Does a learner's log count as the best? | Yes: an uncommitted tail on a node that cannot lead would block all candidates. No: an entry might be only there. | Only its committed membership counts, and a leader announces no commit beyond its own disk. |
| How a leader finds that a follower lost entries | See below | Each heartbeat names an entry that the follower confirmed. A follower that lacks it says so, and the leader starts a new term. |

The first way to find lost entries was to watch for a rejection at or below the leader's `Match`. That is right only if no two
messages ever swap. In simulation one seed had 15 needless elections in its first 6 s, and 16 seeds averaged 39 terms. With the
heartbeat, 1,000 seeds averaged 9.6, and the simulation now fails if a node with a current disk reports a loss.

**The limit:** one node at a time may have lost data, until it has caught up. One that left the group never catches up. The first
version of the simulation counted it as safe, and seed 189 showed why not: it and a second old disk formed, with other former voters, a
consistent picture of an old membership. The simulation's limit was corrected, not the code. After the later fixes to membership the first,
stricter rule passed 3,500 seeds, so the simulation uses it again. That is no proof, and the limit stays: empty the disk of a node that has left.

## Elections

Raft's own election timer draws on `crypto/rand`, so the core never ticks a follower. It keeps a seeded timer and calls `ForgetLeader`
and `Campaign`. Simulated time until a new leader has applied an entry, for three voters, 300 seeds, clocks off by up to 20%
(`go test ./internal/dst -run Outages -seeds 300 -v`):

| Fault | Median | Worst |
|---|---|---|
| Leader dies; random timeouts of 240 to 360 ms | 287 ms | 766 ms |
| Leader dies; 240 ms, then 80 ms for each voter's turn (chosen) | 272 ms | 640 ms |
| Leader is not heard | 270 ms | 636 ms |
| Leader does not hear | 696 ms | 1,227 ms |
| Leader's disk stalls | 1,036 ms | 1,246 ms |
| Hand-over | 22 ms | 36 ms |
| All three restart | 117 ms | 303 ms |

The first row also had rare slow applies, so it overstates the gain from turns. With real nodes in one process over loopback, 30 stops of the leader
cost 209 to 275 ms until the next commit, with a median of 239 ms.

A short timeout has a price that was missed at first. A vote counts only once it is synced, so with syncs of 450 ms most runs elected nobody
in 20 s. Now time spent syncing is not silence, and each failed candidacy doubles the next one's time: a median of 2.7 s and at worst 3.9 s
in 100 seeds. The guess had been under 3 s, and the test's limit was at first raised to 5 s. But the cause was in the timer: a candidate gave up
after 240 ms on a voter that needed 450 ms to sync, so the first candidacy was nearly always wasted.

| The wait after a node's own sync | Median | Worst |
|---|---|---|
| Longer by that sync's time, for any node | 1.6 s | 3.2 s in 200 seeds |
| For candidates only | 1.6 s | 3.3 s in 500 seeds |
| And two rivals both cut it short | 1.6 s | 3.3 s in 500 seeds: with skewed clocks they met again |
| And only the rival with the lower id does (chosen) | 1.6 s | 2.8 s in 500 seeds |

The limit is 3 s again. Each outage is now also run with slow applies, which may add their own length and no more.

## The log

One record for each group of writes, with one `fdatasync`. A record says how much of its segment was durable when it was written.
So a bad record is damage if a later one says that it had been synced, and a torn end otherwise. Damage to the very last record can look
like a torn end; recovery treats it as an old disk, and a lone node cannot tell. Pebble's `record` package was not used, because its writer cannot go on after a full disk.

A spare file holds 16 MB for the next segment. A ballast that is deleted would hand its room to whichever writer came first. At first a
finished segment kept its unused reserve, so each restart cost 16 MB until compaction.

Time from the scheduled moment until applied, 3 s each, one run, all voters on one disk (`go test ./internal/consensus -run - -bench Commit -benchtime 3s`):

| Entries | One voter: p50, p99 | Three voters: p50, p99 |
|---|---|---|
| 1 KB, 200/s | 1.7, 10 ms | 2.3, 11 ms |
| 1 KB, 5,000/s | 1.5, 9 ms | 2.4, 16 ms |
| 10 KB, 5,000/s | 2.2, 20 ms | 4.0, 28 ms |
| 500 KB, 100/s | 3.7, 18 ms | 6.6, 25 ms |

Through 1 GB of entries, a voter's log folder held 49 MB at each of four samples, and the heap of all three 89 to 123 MB. Recycling
segments might make syncs cheaper, and has not been tried.

## What the simulation found

`internal/dst` runs 20 s of overlapping faults for each seed, in about 0.6 s of CPU. Everything below had passed the tests with real nodes.

| Seen in | Fault | Fix |
|---|---|---|
| 2 of 600 seeds | A barrier hung if the group shrank to one voter meanwhile | Ask again after the change |
| 5 of 8,500 | A node that had moved was never found | Try both known addresses, pass addresses on in answers, and record those of leaving voters too |
| 1 of 1,500 | `Reconfigure` was done while only the old lone voter held the log | Wait for a quorum of the new voters |
| 1 of 5,000 | **Lost entries.** The leader and a leaving voter committed its removal; the leader then came back with an old disk | A leaving voter's confirmation of its own removal does not count |
| 1 of 5,000 | A removed voter knew of its removal, the remaining one did not, and neither could win | Pre-votes carry the sender's committed membership |
| 1 of 6,000 | **Split history.** The voters that had shown a better log all left, so an old lone disk seemed current | A committed membership always counts |

After those fixes 6,000 new seeds gave one failure: every member had moved at once, and no `--join` list named a present address of the
others. No node can mend that, so the simulated operator now restarts such a node with a current list.

The last three faults took thousands of seeds, so the quick set in CI would not catch their return. Each has a staged test in `core`.

Rules were also removed from the source one at a time, with `go test -overlay`, to see how many of 100 seeds fail:

| Removed | Seeds that fail |
|---|---|
| The check of batch order | 98 |
| The log's sync; its folder's sync; a received snapshot's sync | 97; 96; 40 |
| A barrier's quorum | 87 |
| Listening before voting | 47 |
| Noticing lost entries | 20 |
| Votes only for the best log | 7 |
| Votes only in later terms; the move of 1,000 terms; waiting for `--join`; comparing a confirmed entry's term | 0 each |

The last four need races that random faults seldom stage. Staged tests in `core` fail without each of them.

## Health while a voter is replaced

`faults/mixed.yaml` on 2 cores ended with no leader in two runs of two. A disk was emptied, its new node reported health, and all three were killed
1 to 2 s after it had started. The lost voter still had its seat, so the others waited for its answer, as they do for any dead voter. The guess had been that a node
which can serve is also safe to follow with the next restart.

| Option | |
|---|---|
| Take another node at the lost voter's address as proof that it is gone | Not chosen. The voter may have moved, and may hold the only other copy of what an old disk has forgotten |
| Report health only once the lost voter has left the group (chosen) | A black-box test that hung without it passes |

A restart of another voter before that, or a power cut, still needs `cluster skip-recovery`.

## Restoring a cluster

An independent checker found two faults that the black-box tests had missed, since those restored a small, idle log.

**Seqs were used twice.** A restore committed the survivor's whole log. A leader that had crashed with unsent entries thus gave them seqs, before the jump, that the
other voters had given to other events. The guess had been that keeping more of a log is always the safer side.

| Option | |
|---|---|
| Keep the tail, and put the jump before it | Not chosen. The seqs would be new, but the lost voters may have sealed the tail's extents shorter, or deleted them as empty. Its events would have seqs and no bytes |
| Sync the commit index before applying, so that the survivor knows exactly | Not chosen: a second sync on every commit's path |
| Keep only what the log or the state shows to be committed (chosen) | What is left is a prefix of the true history. A few committed entries can go with the tail, and are read again from the hosts. A lone voter keeps its tail, which nobody can have replaced |

Extent ids jump with the seq, before any store gets a plan. Sessions, host ids and view versions can repeat, but outside the state they live only in memory, and a restore stops every node.
The jump stays in `node.json` and is repeated by each leader until the seq has passed it, so a crash at any step is safe. A clock behind the seq made no jump at all, and is now refused.
What the lost voters expired is not brought back: `docs/operating.md` lists it. Copies that they moved are found again (`extents.md`).

**New sequencers never voted.** The log travels in pieces of 1 MiB. After the first, a newcomer held only the old group's memberships, and rejected its leader as a stranger.
A restored lone node keeps its group, and was not affected.

| Option | |
|---|---|
| Prefer the group that first counted the newcomer in | Not chosen. That is forgotten at a restart, and nodes that return under their old ids would see themselves as voters of the old group: three of five could elect a leader |
| Rewrite the old memberships at the restore | Not chosen. It rewrites up to 1 GB, and does nothing for a log that was restored earlier |
| Never send entries from before the group's founding, and compact them at once (chosen) | Newcomers get a snapshot, as in any older cluster |
