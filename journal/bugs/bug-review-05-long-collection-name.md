# One long collection name ended all backfills and erasures (review/05)

**Found by** a model-run review of the code.

**How it showed.** An account with a record in a collection of 256 characters deactivated and returned. From then on every block gave 503 and no redaction ended, through restarts.

**Cause.** A piece's row among the deaths has its collection as its key. Nothing checked that it fits, and `Block.Add` cut the length to one byte. The page had a right checksum, and could not be read.

**Fix.** Such a piece is noted with no collection, and `Block.Add` panics on a row that does not fit, so that nothing is stored. Pages that 1879d136 has spoiled are mended as they are read, and for good at the next merge, purge or erasure: only the column of keys is unusable, and the row with the same seq in the same file has each key. Taking such a page for damage, as the report proposed, would have withheld its accounts' records once the window had passed.

**Elsewhere.** Every conversion of a length to 8 or 16 bits outside the simulator was read: the trees of segments and the cache of account rows check first; a batch's counts of ops and KiB, and a piece's count of rows, are bounded by verification. The other callers of `Block.Add` check `Fits`, or copy rows that were read from a block.

**Test.** `TestALongCollectionInAnEntryStopsNoBackfillAndNoErasure` failed on 1879d136 with the 503. `TestDeathsWhoseKeysTheSixthReleaseCutAreMended` rebuilds a spoiled page byte for byte. Both cases of the find hold. In one run with real processes, three nodes of 1879d136 that had such a page gave a true backfill, and ended an erasure, after a rolling upgrade.

**Cost.** A reader of a spoiled page reads its whole file once.
