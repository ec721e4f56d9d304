# t-core/08: one file whose read hung stopped a store's deletions, its scrub and all erasures

**Found by** a model-run check of the fixes. Health was `ok`.

**Cause.** The plan's loop reads each retired file before it deletes any, and the scrub reads in turn. Neither had a limit, and the probe tries only writes.

**Fix.** Both leave a read behind after 5 s, and try that file no more until it returns (`store/hangs.go`). It is then a file with a `Problem`: a retired one is deleted, and an unknown one kept. After 30 s health fails, and names the file.

**Left.** The reads that a store serves to others, or makes while it mends, still wait. A copy that hangs counts as whole until the operator replaces the node.

**Test.** `TestAReadThatHangsHoldsUpNoDeletion` (store).
