# L9: a little damage cost much (K8, K9, K10)

**Found by** a model-run check of the known bugs, at afaf386.

| It showed as | Cause | Fix |
|---|---|---|
| A returning store deleted the last good copy (K10) | The others were asked only for their lengths | The plan names surplus copies. Their store has each one that stays read from its disk, and deletes only just after that. A store that finds damage reports it, and the leader takes the surplus copy back. A drain ends only after that |
| One bad bit in every copy cost all the records behind it once the stores were replaced, and a drain never ended (K9) | Copying stopped at the first record that nobody gave | A store asks each holder for its next sound record, and leaves a hole. It reports whose records it has, and a leaving store is let go once enough others have all of its. The status names the file |
| A lone node started without its last 5 to 8 events (K8) | No later record vouches for the log's last block, so its damage looked like a torn end | That block is written twice under one sync. The second copy lies behind the log's end, and mends the first at a start |

**What was not used.** Writing a damaged segment again without its bad blocks would have needed no holes. But it cannot be undone, and an operator may have a good file to put back. Padding the log's records to blocks would have passed the case, since its last record only moves the commit index, and left the last synced entry as exposed as before.

A first test returned a store to three rotten copies, as the case does. It passed without the fix, since small stores check all their files within seconds.

**Cost.** Each copy that moves is read once more on each store that keeps it. Each sync of the Raft log writes its record twice, and up to two more blocks. The format is unchanged: earlier releases see a torn end. A file with holes counts as short of copies until it expires or is given up, and is tried again every 15 s.

**Tests.** `TestASurplusCopyStaysUntilTheOthersAreReadAndSound` (role/store); `TestARemovalTakesNoStoreAwayBeforeTheOthersCopiesAreRead` and `TestTheRecordsBehindABadOneAreMovedToo` (test/regress/stores); `TestAGarbledBlockIsNeverTakenForATornEnd` (consensus/wal). `TestEveryChangedByteThatWasSyncedIsFound` now also accepts a log that comes back whole.
