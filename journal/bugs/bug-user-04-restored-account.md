# An account that was restored from an export stayed empty (user/04)

**Found by** a model-run check that used the relay as an app would, on reference PDSes.

**How it showed.** A user imported an earlier export and activated. Apps and backfills had 0 of 5 posts.

**Cause.** A piece had to be true of the feed's head, which the host no longer had.

**Fix.** Once a check has found the rewind, an export of the head that the host names pays the debt. The sequencer stores that head, and the records are owed again if the next head does not fit it, or the host comes back to the feed's.

**Elsewhere.** A listed rev that a host has made up takes the same way (field/06).

**Test.** `TestAnAccountThatReturnsAtAnOlderRevHasItsHostsRecords` failed on 1879d136. The find's case holds.

**Cost.** On the second version, such a `sync` and its creates have a lower `rev` than the account's last commit.

**What its check found.** The first version stopped voters of 1879d136 in a half-upgraded cluster (f-stores/01). `omitzero` does not omit a struct that is encoded as an array, so every piece had the new field `Of`. It is now a pointer, and `TestAPlainPieceHasOnlyTheFieldsOfVersion6` failed before that. The case holds.

The export of the older head also ended the debt, so a host that was stale for 30 s left apps wrong until the next sweep (f-records/07). The debt now stays, and its retries notice the host's return. That costs an export, at last hourly, for as long as the rewind stands.
