# A restore did not notice a missing object of rulings

**Found by** a model-run check (ops/02), from a lead in [rulings-as-objects.md](../rulings-as-objects.md).

**How it showed.** The bucket lacked the objects of a takedown and a revocation, and had a later one. The restore succeeded, and the revoked token worked again.

**The cause.** Only the last stamp was compared with the bucket's note. Other branches were not checked at all.

**The fix.** A stamp's number counts the rulings before it, so `RulingSet.Gaps` finds a missing run in the data of every release. A restore, and a cold start on an old disk, wait at one. Before that a restore reads all rulings again, since the missing ones may be stamped before its own last. In another branch a gap, or a note that names a ruling which no object has, becomes a part of the question. So it ends with an answer, and the bucket is read again until then.

| Option | Verdict |
|---|---|
| A count and digest in the note | A state may rightly have more or fewer of the earlier rulings than the note's writer |
| Each ruling names the one before it | Exact, but only for rulings of version 9 |
| **The numbers** | Chosen |

**Left.** Two relays that ran at once use the same numbers, so a gap in a rehearsal's branch can hide behind the original's rulings. A relay that was told to start without its bucket takes what that has later, with no check. Without a bucket nothing is checked, since a store's file is written in order, and damage ends it and leaves no gap.

**Tests.** `TestAStartWaitsAtAGapAmongTheRulings` and `TestARestoreAsksAboutWhatAnotherBranchHasLost`.
