# A late change feed brought an old key back

**Found by** a model-run check of accounts.

**How it showed.** The feed ran 8 s behind lookups. An account changed its handle and then its key, and 3 of 30 later commits were lost.

**Cause.** A lookup stored the second operation, and the feed installed the first over it. Commits that the sequencer refused for their key were never read again.

**Fix.** The leader keeps the end of the audit log with what a lookup has shown, and passes over an operation that the log has before it. It compares no clocks: the operation must be that very entry. One that names a third host is still applied, so that the visit is known. A new leader has no such memory, so from version 7 on a commit that is refused for its key is also set aside.

**Elsewhere.** A first lookup could be ahead of the feed too, and a move in place of the key brought the old host back.

**Tests.** `TestAFeedThatTrailsLookupsBringsNoOldKeyBack`, `TestACommitThatTheDirectoryOvertookIsSetAsideThoughItsReceiptIsLost`.

**Cost.** Up to eight operations in memory for each such account.
