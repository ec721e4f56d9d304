# M903: parked commits that were released one by one held up an erasure

**Found by** a model-run reading of the fix for [N111](bug-N111-redaction-drops-parked-commits.md) beside K51, and then shown on the running program.

**How it showed.** 300 accounts each had a commit parked in one extent, and became active in turn. The erasure of another account outlasted them all.

**Cause.** Parked commits were moved only out of extents whose events had all been rewritten. Each release gives its extent a new event, which takes 40 s to be rewritten by default.

**Fix.** They are moved out of every sealed extent that the erasure waits for.

**Cost.** A commit that would soon have been released may be copied.

**Test.** `TestParkedCommitsThatAreReleasedOneByOneHoldUpNoErasure` (test/regress/stores).
