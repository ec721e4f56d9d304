# ops/02: a restore applied a host's takedown, or its reversal, without the cursor

**Found by** a model-run check of the operator's tools. All 50 spam commits went out. With a backup from during the takedown, none of 50 valid ones was read again.

**Cause.** Neither taking the cursor away nor giving it back was a ruling.

**Fix.** From version 7 both are, the second with its span of the host's seqs. If the restored cursor is before that span, the host is read up to it, its claims within it are void, and the cursor then skips it (`state/hosts/again.go`). To skip at once would have lost what came between the backup and the drop.

**Its check** found two losses in the first version, both of commits that 1879d136 read again.
- A takedown or a removal applied at the backup's cursor. They now wait for the host like a drop, a removal for an hour at most.
- The span named no stream, so after a reset it was compared with the cursor of another. Now the cursor skips only from the very event that the span begins at, or once the reader is within it. Unless the epoch shows that it is the same stream, a claim is void only if it is also dated before the drop (`TestARecoveredDropCoversItsOwnStreamWheneverTheHostHasReset`).

Its case `DropThenResetThenRestore` gets 99 of 100 commits and a `#sync`. The first builds on commits that the reset has lost, so it asks for too much.

**Left.** Where dates decide, a host's fast clock can let its last dropped events out, and a slow one cost a `#sync` after a reset. The commits that one account made during its own lifted takedown are valid, and go out after a restore.

**Tests.** `TestARestoreKeepsWhatATakedownDrops`, `TestARestoreReadsAgainWhatCameBeforeAndAfterADroppedBacklog` (regress/restore).
