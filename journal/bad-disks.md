# Full and failing disks

## A disk that something else fills

The store and the Raft log already waited for room. Pebble did not: with ENOSPC injected into a write of its manifest,
it ended the process.

| Option | Outcome |
|---|---|
| Pebble's `vfs.OnDiskFull`, with a callback that waits | Not built. It retries once, so a disk that fills again at once still ends the process |
| A ballast file | Not built. Whatever filled the disk takes the freed room too |
| A file system whose creates and writes wait for room | Chosen. `Sync` reports ENOSPC meanwhile, so the node can still stop |

Three nodes on one 400 MB tmpfs, at 100 commits/s, had the disk filled for 62 s. No process ended, all 8,000 commits were
delivered with no resync, and the backlog was gone within 5 s of the room coming back.

A first trial, with 12 s of a full disk, passed before the fix: it was too short to include a flush of the state.

ENOSPC from an fsync of the manifest still ends the process, since repeating a failed fsync is not safe. The store's reserve cannot prevent it:
that keeps only the store from filling the disk. Preallocating the manifest was not built, since the file systems that find out only at the sync,
such as NFS and those that copy on write, need not honour it. So the exit says that the disk is full and what to do. The Raft log is trimmed only after
a sync has succeeded, so it holds all that the state lacks.

## A disk that fails while its node is up

Writers left such a store, and so nothing wrote to it that could tell the sequencer. Counting failed writes was not built:
it misses a disk that hangs, and cannot see a recovery. Each store now syncs a small file every 5 s, and after 30 s with no success
its heartbeat says so and its copies are made elsewhere. With four nodes and one store's folder made unusable, every extent had three
copies on the other stores when checked 41 s later.
