# The shape: consensus orders claims, and frames go around it

## The problem
The feed needs one order that survives any machine, and 8 TB of frames behind it. These figures were measured before any code was
written (January 2027, shared machines, noisy):

| What | Figure |
|---|---|
| Small VM: write with fsync; one TCP link; round trip | 170-240 MB/s; 70-240 MB/s; 1-3 ms |
| etcd raft, 3 nodes on one 6-core machine: 5 KB frames; 150 B a commit | 80-139 k/s; over 1.3 M/s |
| NATS JetStream, 3 replicas, fsync always, 5 KB | 21-23 k/s |
| Fan-out, CPU s per GB: a write per message; shared batches | 1.1-2.4; 0.15-0.2 |

## Options
- **A Raft log of whole frames.** The simplest, with one durable step. But every byte crosses the leader's links twice and lands on
  every voter's disk: 13-45 k commits/s on small machines by the first row, however many are added, and the 8 TB still need another home.
- **A broker.** Another service to run, and no faster.
- **Claims through Raft, frames to any number of stores.** Two durable steps in a row, and a read path that assembles. Chosen.
  `whole-frame-log.md` runs the comparison.

## Where the build departs from the first plan, and why
- **The relay's own events live in the order record.** A takedown, a tombstone, a corrected status and a resync's `#sync` each need bytes
  on the feed. The plan sent all bytes through an ingest node's extent, but a banned or vanished host has no ingest node, and a
  takedown would have become two steps with a gap between them. They are a few hundred bytes, so the state machine writes them inline.
- **An order record is a run of consecutive events**, not a batch and a bitmap. A parked commit that is released in the middle of a batch
  then needs no special case: it is a run of one in an older extent.
- **Parked commits are keyed by `since`.** Keyed by rev, each accepted commit would scan all that are parked, so a host could park 1,024
  orphans and make every later commit cost the sequencer a scan of them all.
- **The leader does all lookups.** The plan had ingest look up and install by compare-and-set. The leader already follows the change feed,
  so "the feed touched this DID meanwhile" is a map in its memory, and unknown DIDs need no replicated state at all.
- **An empty disk is a new node.** Ids are random and live in the data folder, so recovery has only old disks to think about. The old
  node is not removed on sight: a failed mount looks just like a new disk.
- **Two nodes seat two voters.** One voter would be more available, but its disk would hold the only copy of the order.
