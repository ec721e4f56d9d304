# x-stores/02: a former store deleted the only copy of a backup's records

**Found by** a model-run check of fixes, in `x-stores`.

**How it showed.** No store had room. Of a backup's 16 files, one stayed whole. No release had this.

**Cause.** `withoutBequeathed` took "no store can take it" for "passed on".

**Fix.** A file of kept records stays until enough stores have it.

**Test.** `TestAFormerStoreKeepsTheOnlyCopyOfABackupsRecords`.
