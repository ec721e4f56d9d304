# core/04: a takedown was confirmed before the bucket had it

**Found by** a model-run check of the core. A lone node was lost just after the answer, and the restored relay served the account.

**Cause.** The leader waited up to 2 s for one store's file, and a new leader not at all. The object followed up to a minute later.

**Fix.** After each such command the admin API has the leader ask every store that is up, and each answers once its file and the object have the ruling. All are asked, since a slow one could write an older object over another's. If that takes over 8 s, the answer has `unsaved`, the command warns, and so does health. It does not fail: the takedown is in force, and an outage of the bucket must not stop moderation.

**Elsewhere.** Reversals, redactions, drops, imports, `hosts add` and `adopt-archive` wait alike. A host's own `requestCrawl` does not.

**Its check** saw rulings stay unsaved for 74 s after a hung bucket had returned. A store rested after a failed write too, and now does so only after a success (`TestARulingIsSavedSoonAfterAHungBucketAnswersAgain`).

**Cost.** A command takes a read and a write of the bucket longer.

**Tests.** `TestARulingIsInTheBucketBeforeItIsConfirmed`, `TestARulingThatTheBucketRefusesIsSaidToBeUnsaved` (regress/restore).
