# After a restore, status said that history was unavailable

**Found by** a model-run check of the operator's tools. 1879d136 has it too.

**How it showed.** A backup had a parked commit, whose extent was later deleted. After the restore its host was down or banned. Status said that one extent had no copy and that no zone's loss would be survived, the alert paged, and no command ended that.

**Cause.** Only an erasure let go of an extent whose parked commits no store has. Otherwise that waited for the host.

**An attempt that was undone.** The leader let go of every pinned extent that all stores had denied for ten seconds. Its check ran a lone node for 30 s without its files, and put them back: the parked commits were gone, and lost if their host had no backlog. That is worse than a false alarm.

**Test.** `TestParkedCommitsThatAreGoneAtARestoreAreNoUnavailableHistory` (regress/restore) is expected to fail.
