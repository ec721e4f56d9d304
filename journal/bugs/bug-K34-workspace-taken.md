# K34: a full store could not free itself once other files had taken some of its workspace

**Found by** the project's own work on [room](../room.md), which left it.

**Cause.** Segments were sized by the workspace that a store should have. With less than half of it left, none fitted, so nothing reached the bucket.

**Fix.** Stores report what is left for rewriting, and a segment takes at most a quarter of that. With a bucket, room for twice the largest batch is then enough: a store with 3 MB of extents and 200 KB to spare frees itself.

A model-run check then wedged a store of `--max-disk 16MiB` with no fault: one batch of 2 MB cannot be split, and a segment had to leave as much room as it took. Such a segment now leaves only a third of the workspace (`TestASegmentOfOneLargeBatchFitsMostOfTheWorkspace`). That did not cure 16 MiB, whose whole workspace is one batch: see [J1](bug-J1-large-batch.md).

**What stays open.** With less than that, or without a bucket and too little for the segments of one extent, the store waits for expiry or for an operator. No event can be dropped before its new form is durable. Writing a draft straight to the bucket was not built: sweeps and erasures would have to know of objects that no segment names yet, and a mistake there loses events or brings erased ones back.

**Cost.** Smaller segments while a store is that full.

**Tests.** `TestAStoreFreesItselfWithWhatIsLeftOfItsWorkspace`, and `TestAStoreWhoseWholeWorkspaceIsTakenFreesItself`, which is expected to fail (test/regress/stores).

## The rest of it, and J1

A store now keeps room to rewrite (`store/disk/workspace.go`).

- Once the disk has under three workspaces to spare, the store preallocates a quarter of one, and gives that up for a segment that needs it. Holding it always would take 256 MiB from every node of a test or a laptop. A program that takes over 2 GiB within one measurement, 200 ms, still gets ahead of it.
- Where only `--max-disk` denies the room, because it was lowered below what is stored or is too small for one batch, the store passes it by one workspace and twice that batch's excess. To refuse a limit under 16 MiB was the other choice for J1. It would stop stores that work today, and would not help a limit that was lowered.

`TestOtherFilesCannotTakeAllTheRoomForRewriting` and `TestAStoreOfAFewMegabytesCanRewriteAnyRecordThatItTakes` (store/disk) are new, and the test that was expected to fail now passes. The disk in `TestFullDiskKeepsItsReserveAndRecoversWithAMargin` cannot preallocate, since its figures are fixed.
