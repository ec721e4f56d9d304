# V26: a restore served what only a stopped store knew to be taken down

**Found by** reading. It was a caveat of the manual.

**Cause.** The restored leader asked each store once, and took silence for no rulings. And one store's word confirmed a command.

**Fix.** Rulings have a quorum, as events do. A command has no `unsaved` only once two stores have it, or the only one, or the bucket. A restored leader that has read no bucket waits while two stores, or the only one, have not answered. To wait for every store would have cost a skip for each lost machine. A former voter is not waited for twice.

The first version also waited for stores that the lost history had drained and removed, which failed `TestRestoreFindsCopiesThatHadMovedSince`. Each answer now names the stores that its node last knew.

**Its check** found that a new node at a lost store's address counted as that store. Answers now go by id (`TestANewNodeDoesNotAnswerForTheStoreThatItReplaces`). A store on an old copy of its folder still counts, which takes a second fault. It also saw an old disk replay redacted commits for seconds, if the bucket named no later history. After any jump the leader now reads the bucket's rulings before it leads (`TestAnOldDiskTakesTheBucketsRulingsBeforeItLeads`).

**Cost.** A restore without two such stores needs `skip-recovery` before `cluster remove`. Six tests that start without their only store, or without both, now skip that wait.

**Test.** `TestARestoreUndoesNoRulingThatOnlyAStoppedStoreHas` (regress/restore).
