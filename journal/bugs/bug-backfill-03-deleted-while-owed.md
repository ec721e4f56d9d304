# Deleted records were served while a sync's records were owed (backfill/03)

**Found by** a model-run check of backfills.

**How it showed.** A host deleted a record behind a `#sync`, and its exports failed. A backfill 20 s later had the record.

**Cause.** The old rows died only when the entry opened.

**Fix.** If an account's tree has changed unseen and no entry has opened by the next tick, the sequencer writes a piece that no feed shows. The keeper makes a death of it. The `Owing` notice was not chosen for that: it comes after 5 s, also for debts that outdate nothing, and not at all if the account is deactivated first.

**Elsewhere.** A first commit that does not fit the copy does the same. `listReposByCollection` keeps the account until the entry ends.

**Test.** `TestRecordsThatASyncMayHaveDeletedAreNeitherServedNorRecalled` failed on 1879d136. The find's case holds.

**Cost.** After a gap at a host that never gives an export, backfills have only the account's later records, and count it as lacking.

**What its check found.** A `#sync` of the same tree emptied an account with no commit in the feed, since a listed head has no root, and unknown counted as changed (f-records/03). Imports and entries now store the root for such accounts, and rows are withheld only when a known root differs. An account that 1879d136 imported has none until its first event, so its rows stay until the entry opens, and it counts as lacking. `TestASyncOfTheSameTreeCostsAQuietAccountNothing` failed before.

**Accounts with no known root** kept their deleted records in backfills. Their rows are now hidden by a death that a purge treats as a pause, so none is destroyed. It reaches only imported rows and those from before version 7, so a first commit keeps its own. If the exports fail, and the hidden rows make up the signed head's tree, they are sent again. `TestASyncWithholdsTheRowsOfAnAccountWhoseRootIsNotKnown` was the expected failure, and `TestASyncHidesTheSixthReleasesImportUnlessThatMakesUpItsTree` stages the upgrade. The cost: if the account has a collection that is not kept, its rows prove nothing, and stay hidden until an export comes. `lacking` counts it.

**Still open: a tree with no root.** That cost is a step back from 1879d136, which served the rows, right or wrong. `TestASyncOfTheSameTreeHidesNoneOfTheSixthReleasesList` shows it. What the relay has cannot decide it. Of the old head it has a commit's hash, and of the new one a root that also covers records which were never kept. A `#sync` of the same tree and one behind a delete therefore look alike, and showing the rows for the first shows a deleted record for the second. Only the host can tell them apart, by an export or by a proof for each record. Such proofs were not built. The rows are not destroyed, and the next export brings them back.

Doubted rows are now [spare](bug-user-03-one-lost-block.md#spare-rows), and no longer paused, so that no recall of a pause can reach them.
