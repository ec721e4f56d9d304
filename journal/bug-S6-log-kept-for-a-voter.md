# S6: the log that was kept for one voter filled disks and memory

**Found by** a model-run check of Raft, at afaf386.

**How it showed.** With one voter down, the other two filled their small disks with log and the feed stopped. With one follower's disk full, the leader passed `--memory`.

**Cause.** The limits, 128 MiB for an absent voter and 1 GiB for a present one, were constants.

**Fix.** The log has a share of `--memory`: a sixteenth, and half of that for an absent voter. At each compaction it is also cut to half of the room that the disk would have without it (`core/compaction.go`).
A present follower is always left what one sync covers, or on a nearly full disk it would go from one snapshot to the next.

**Cost.** Below 16 GiB a voter that is behind needs a snapshot sooner. Below about 1.1 GiB the share comes out of the cache of accounts, which has 72 MiB instead of 102 at the least budget.

**Test.** `TestTheLogThatIsKeptForOthersFitsMemoryAndDisk` (core). Both cases hold.
