# Room that comes back by itself

## The problem

Four faults stopped the feed for good on a full store. A parked commit kept its whole extent for 73 hours. An open extent was never sealed, so it never expired.
Rewriting could wait for ever. And the sequencer's state could take the last bytes of a shared disk, after which nothing could be committed, and the node could not start.
The window's simulation saw none of them, since it copied the leader's and the stores' steps by hand and had disks without end.

## Parked commits

| Option | Verdict |
|---|---|
| Copy them into the state | Not built. Redacted records would linger in Pebble and in the Raft log, which no erasure searches |
| Copy them into an extent of their own | Not built. It needs room on stores that are full, and that extent must be counted as the old ones were |
| Keep extents within half the free room, and let the oldest go | Built first. In `faults/small-disks`, 224 valid commits that waited for slow exports were thrown away, because a full store has no free room |
| The same, but resync each account at its parked commits first (chosen) | None was thrown away in eight runs. A parked commit is signed, and a resync already goes by a signed head when no export can be had |

So the count of parked commits in an extent stays, as the earlier versions' log needs it anyway, but it no longer decides. The guess that a quota alone would do was wrong.
What is still let go are the commits of an account that is inactive, or disputed while the directory is away: after an hour, or after 5 s if the room is wanted. Such an account gets a `#sync` later.

A host can keep an extent by having its commits released one at a time. That ends when the feed does, so it can cost seconds, and not the window. Such commits are now [moved](bugs/bug-K51-releases-keep-an-extent.md).

## Rewriting on full stores

An extent is freed only whole. One of 87 MB on a store of 100 MB needs 40 MB for its segments, and the workspace is 12. So extents now roll at an eighth of the workspace.
Later drafts used to take the workspace from the oldest, and were then abandoned again. Now they cannot take it, which needs no abandoning.

"One draft for each store" was not built. A draft is copied by the stores' plans, which come every 20 s with 100,000 files, so that would allow about 1,200 events a second.
A store writes one at a time, and up to 128 may wait for their turn in ordinary room.

With only the oldest allowed on full stores, one run rewrote a few kilobytes a second for over a minute. A released commit counts as its whole batch, since the order has no event's size, so the drafts after a resync were tiny.
Drafts behind a run of small written ones are now urgent too.

Each rule was taken out in turn, with the simulation's twelve seeds:

| Without | Seeds that fail |
|---|---|
| Letting parked commits go | 12 |
| The limit on extents | 5 |
| Giving a failed draft back at once | 4 |
| The new rules for a draft's copies | 4 |
| Sealing idle extents | 2 |
| Keeping later drafts out of the workspace; no orphans but from before a jump | 0. Each has a test of its own |

## The sequencer's disk

Expiry needs a commit. So batches, lookups and the import wait while most voters are down to their reserve, and only commands that are small or free room go on.
A compaction that met a full disk used to wait with its half-written files, and so kept flushes from the last room. It now fails and deletes them.
A ballast was once rejected, since whatever filled the disk takes the freed room too. It is now released only for the moment in which Pebble opens.

On a tmpfs of 200 MB that was filled to the last byte, and a node that was then killed, the earlier program ended at its next start. This one started, expired its 12 MB, and lost nothing once the filler was gone.
A run in which the state alone filled the disk was not achieved: at 4,000 commits/s for 100 s it stayed under 30 MB.

## The bulk pacer

It is gone, and the two turns for replays and two for upkeep remain. Forty readers fetched cold ranges of 4 MB beside a writer of 32 MB/s, on two cores of a busy machine, alternately:

| | Live p50, ms | Live p99, ms | Bulk MB/s |
|---|---|---|---|
| With the pacer | 6.7, 8.0, 8.8 | 68, 72, 61 | 868, 794, 1,021 |
| Without | 11.0, 12.1, 11.0 | 134, 63, 48 | 1,318, 1,055, 1,048 |

A slow disk was not tried.

## Whole plans

A store's plan used to hold only what had changed. A whole one of 6,400 files takes 691 KB and 2.1 ms, and comes once in 1.3 s. That is 0.5 MB/s for each such store, however many files it has, so the second form is gone.
It would matter with a hundred large stores and no bucket.

## Draining into small stores

A backlog of 400,000 commits, 2.2 GB, went into stores of 1 GB with a bucket, once on one node and once on three, on a busy machine. No store became full. The hosts' shares of the room kept the drain to about 7,000 commits/s.
Whether rewriting keeps up with 30,000/s on large disks was not measured.
