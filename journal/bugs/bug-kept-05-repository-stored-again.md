# Each commit could store the whole repository again (kept/05, V36)

**Found by** a model-run check of kept records.

**How it showed.** 40 updates without `prev` to an account of 2,000 records left 56,067 kept rows.

**Cause.** Each became a `#sync`, and each entry followed at once.

**Fix.** From an account's second entry in a spree, the next rests for longer as they repeat and grow, up to an hour (`entry.Spree`).

**Elsewhere.** Reactivations and every other cause share the rest. It is kept in the reader's memory, so a restart forgets it.

**Test.** `TestAnAccountWhoseEveryCommitIsASyncIsStoredOnlyAFewTimes` failed on 1879d136. The find's case holds.

**Cost.** Such an account's records stay owed, and out of backfills, during the rest.
