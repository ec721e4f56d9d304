# A wrong `describeRepo` hid records (field/01)

**Found by** a model-run check that staged the habits of real hosts.

**How it showed.** With a list of collections, a backfill had 1 of 11 records, and `lacking` was 0.

**Cause.** The import, and the background check, skipped an account whose host's unsigned `describeRepo` named none of the collections.

**Fix.** The shortcut is gone.

**Elsewhere.** Accounts that 1879d136 has skipped are found by the background check, slowly. Widening the list imports them at once.

**Test.** `TestRecordsThatAHostDeniesAreImportedAndChecked` failed on 1879d136. It replaces a test that demanded the missing records at first. The find's case holds.

**Cost.** An import for a few collections downloads every repository.
