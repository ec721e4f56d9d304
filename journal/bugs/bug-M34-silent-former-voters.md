# M34: a restored node led beside voters that were only cut off

**Found by** a model-run check of the fix of [N44](bug-N44-entrance-asks-only-join.md).

**How it showed.** `--join` named only the node that was restored. It led at once, while the other two voters led behind a partition.

**Cause.** A former member that was silent was left out.

**Fix.** The voters that the folder last knew must answer, like `--join` addresses. Members that only a backup names need not: it may be months old, and a new folder on new machines is the usual restore.

**Cost.** If a lost voter's address stays unused, a restore in an old folder needs `cluster skip-recovery`. Health says so.

**Test.** `TestARestoredSeedWaitsForTheVotersThatAreSilent` fails without the fix.
