# Old syncs wiped the records of a collection that was added (backfill/01)

**Found by** a model-run check of backfills.

**How it showed.** After likes were added to `--keep-records`, a backfill of every kind ended with 50 of 100, and nothing `lacking`.

**Cause.** Imported rows sort before all rows of the log, though they are newer than those from before their import. The server allowed for that in its own deaths, but still sent the earlier `sync` and `account` rows, at which a client drops the account.

**Fix.** A block has no row without a collection from before the last import of its selection began (`Selection.Since`). No client needs one: a cursor from before then is refused, and the server has applied those deaths.

**Elsewhere.** Listings and the background check read the same blocks.

**Test.** `TestAnOldSyncWipesNothingOfACollectionThatIsAddedLater` got no likes on 1879d136. Both cases of the find hold.

**Cost.** A plan that names collections lacks the `identity` and `account` rows from before their import. One without commits still has them.
