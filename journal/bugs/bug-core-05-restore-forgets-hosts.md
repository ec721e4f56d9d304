# core/05: a restore forgot the hosts that came after the backup

**Found by** a model-run check of the core. Their accounts were left out, with health `ok`.

**Cause.** Hosts lived only in the state.

**Fix.** From version 7, to add a host is a ruling, whoever asked. So are `hosts remove` and `crawl close`, which were undone too. A host that was imported with no cursor is read from its oldest event after a restore, since its live end has moved on.

**Found beside it.** `TestUnknownFilesGiveWayToAFullStoreOldestFirst` relied on its large host being forgotten, and now bans it. Read again, that host stopped the feed: unknown files gave way only until a workspace was free, though the store waited for the room of a larger record. They now give way as far as that (`TestUnknownFilesGiveWayToARecordThatNeedsMoreThanAWorkspace`).

**Left.** Strangers can have hosts added and expire without end, so past a million rulings only an operator's hosts are recorded. A dead host that had expired comes back, and expires again.

**Test.** `TestARestoreReadsTheHostsThatWereReadLast` (regress/restore).
