# After a restore, status said that history was unavailable

**Found by** a model-run check of the operator's tools. 1879d136 has it too.

**How it showed.** A backup had a parked commit, whose extent was later deleted. After the restore its host was down or banned. Status said that one extent had no copy and that no zone's loss would be survived, the alert paged, and no command ended that.

**Cause.** Only an erasure let go of an extent whose parked commits no store has. Otherwise that waited for the host.

**Fix.** The leader now tries every pinned extent that no store has confirmed, once all stores have told their files. If all deny it for ten seconds, it goes, and the host is read again from there when it returns (`upkeep/repark.go`).

**Test.** `TestParkedCommitsThatAreGoneAtARestoreAreNoUnavailableHistory` (regress/restore).
