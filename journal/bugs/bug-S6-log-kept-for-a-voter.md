# S6: the log that was kept for one voter filled disks and memory

**Found by** a model-run check of Raft, at afaf386.

**How it showed.** With one voter down, the other two filled their small disks with log and the feed stopped. With one follower's disk full, the leader passed `--memory`.

**Cause.** The limits, 128 MiB for an absent voter and 1 GiB for a present one, were constants.

**Fix.** The log has a share of `--memory`: a sixteenth, and half of that for an absent voter. At each compaction it is also cut to half of the room that the disk would have without it (`core/compaction.go`).
A present follower is always left what one sync covers, or on a nearly full disk it would go from one snapshot to the next.

**Cost.** Below 16 GiB a voter that is behind needs a snapshot sooner. Below about 1.1 GiB the share comes out of the cache of accounts, which has 72 MiB instead of 102 at the least budget.

**What the fix broke.** A snapshot is of use only if the log still reaches back to it once it is installed. At 6,000 commits/s the log grows by an estimated 1.5 MB/s, so with 1 GiB a transfer and restore of over 45 s would have been repeated without end, and one of 15 M accounts takes about that.
This was found by reading, and shown in the core alone. Once a snapshot has been sent in vain, the leader keeps four times the share for that follower until it has caught up, which from 4 GiB on is the old 1 GiB. A follower whose disk takes no snapshot never gets that.
Spooling the entries to the disk would have no such limit, but needs either I/O in the core or a second kind of replication.

**Tests.** `TestALogThatOutgrowsItsMemoryOutrunsNoSnapshot` and `TestTheLogThatIsKeptForOthersFitsMemoryAndDisk` (core). Both cases hold.

The log is now [served from the disk](../catching-up.md), and the first of these tests has gone with its rule.
