# A lost file dropped identity rows (kept/04, V23)

**Found by** a model-run check of kept records.

**How it showed.** After a lost file was mended, an old cursor no longer got an `identity` row, and no error.

**Cause.** What took the file's place had only statuses.

**Fix.** It also has an `identity` row, with no handle, for each of the file's accounts.

**Elsewhere.** Its syncs and commits are made up for by the accounts' entries.

**Test.** `TestAnIdentityInALostFileReachesAnOldCursor` failed on 1879d136. The find's case holds.

**Cost.** Some needless lookups by clients.
