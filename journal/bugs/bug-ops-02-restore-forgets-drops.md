# ops/02: a restore applied a host's takedown, or its reversal, without the cursor

**Found by** a model-run check of the operator's tools. All 50 spam commits went out. With a backup from during the takedown, none of 50 valid ones was read again.

**Cause.** Neither taking the cursor away nor giving it back was a ruling.

**Fix.** From version 7 both are, the second with its span of the host's seqs. If the restored cursor is before that span, the host is read up to it, its claims within it are void, and the cursor then skips it (`state/hosts/drops.go`). To skip at once would have lost what came between the backup and the drop.

**Left.** A takedown takes the cursor away at once, so what its host sent between the backup and the takedown is not read again. Those accounts are resynced when they return. The commits that one account made during its own lifted takedown are valid, and go out after a restore.

**Tests.** `TestARestoreKeepsWhatATakedownDrops`, `TestARestoreReadsAgainWhatCameBeforeAndAfterADroppedBacklog` (regress/restore).
