# Q34: after a restore, the status showed no store that had yet to return

**Found by** a model-run check of the restore steps, which tell the operator to wait for that.

**How it showed.** Two stores of three were not started. The status had no problem, with one copy of everything.

**Cause.** An awaited store was named only when a read or an erasure waited for it.

**Fix.** The status names it for as long as it is awaited.

**Cost.** None.

**Test.** `TestStatusNamesAStoreThatHasYetToReturnThoughAllCanBeRead` (test/regress/restore).
