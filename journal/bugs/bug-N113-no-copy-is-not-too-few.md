# N113: just after a restore, the status showed no extent short of copies while each had one

**Found by** a rare failure of `TestRestoreAfterTwoOfThreeMachinesAreDestroyed` on a busy machine.

**How it showed.** The test waited, as the manual says, for every voter and no extent short of copies. It then destroyed the restored node, which had the only copies.

**Cause.** A restore takes every store off every extent until the stores report. For that half second the extents counted only as unavailable.

**Fix.** Until each store that is up has told this leader what it holds, those count as short of copies too. After that they are lost, and waiting would not help.

**Cost.** None.

**Test.** `TestAfterARestoreCopiesAreShortUntilTheyAreMade` (test/regress/stores).

The first fix took an empty cluster for one whose stores had all told, so the count was still 0 until a store joined. The stores that a restore awaits now count too (`TestAfterARestoreCopiesAreShortBeforeAnyStoreHasJoined`).
