# seen/01: a host counted as listed before its quiet accounts were known

**Found by** a model-run check, `seen`, which traced the README's "A backfill lacked a few accounts' older records".

**How it showed.** A host's stream first opened 11 s after it was added, with `OutdatedCursor`. A backfill then had one of its 1,000 quiet accounts, and nothing lacking. After a restart the rest waited for the hourly sweep.

**Cause.** A first sweep is recorded only once its accounts have been looked up. A sweep for a reset was recorded at once, and that record also says that the host has been swept.

**Fix.** The first sweep is left to the lookups, whatever its cause.

**Cost.** A restart during those lookups compares the list again.

**Left.** The accounts that a later sweep finds are not counted while it looks them up. They were unknown a moment before, and a host that lists accounts which have left would count as lacking at every sweep.

**Test.** `TestAHostIsLackingUntilItsQuietAccountsAreKnown`, with and without a restart.
