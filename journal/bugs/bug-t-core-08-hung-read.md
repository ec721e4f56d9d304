# t-core/08: one file whose read hung stopped a store's deletions, its scrub and all erasures

**Found by** a model-run check of the fixes. Health was `ok`.

**Cause.** The plan's loop reads each retired file before it deletes any, and the scrub reads in turn. Neither had a limit, and the probe tries only writes.

**Fix.** Both leave a read behind after 5 s, and try that file no more until it returns (`store/hangs.go`). It is then a file with a `Problem`: a retired one is deleted, and an unknown one kept. After 30 s health fails, and names the file.

The copy still counted as whole. After those 30 s it is now reported as lost, and as [unwritable](bug-store-09-unwritable-copy.md), so another store makes it again. If the read returns, it is checked and counts again. To call the whole store failing would have stopped a lone node's feed for one file.

**Its check** found two more reads with no limit. A new segment's read-back held the file open, so the plan's loop hung in deleting it, and `cluster remove` never ended. And two reads for other stores kept both turns of upkeep, which stopped rewriting and erasure in the whole cluster. Both are now left behind too. Replays' reads are not: an edge turns to another store by itself.

They were first left behind after 5 s, and a lone node with one file whose reads took 6 s then never rewrote again. So they get 30 s, after which their callers give up anyway.

**Cost.** A disk that takes over 30 s for one read of upkeep fails that task, which is tried again.

**Tests.** `TestASegmentWhoseReadBackHangsFailsAndIsDeleted`, `TestReadsThatHangKeepNoTurnOfUpkeep`, `TestAReadThatHangsHoldsUpNoDeletion`, `TestACopyCountsAsLostWhileItsReadHangs` (store).
