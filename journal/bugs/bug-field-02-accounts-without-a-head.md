# Accounts with no known head were left out, untold (field/02, user/01)

**Found by** a model-run check that staged the habits of real hosts, and one on reference PDSes.

**How it showed.** An account that was listed with no rev, or named only by an `#identity`, or whose first check never ended, had no records in backfills, and `lacking` was 0.

**Cause.** Only accounts with a head were imported or could owe.

**Fix.** With kept records, an active account that an event or a list names without a head has a debt. The reader of its host then asks for the head, and notes it as a sweep would. The debt ends with the head, and the usual rules take over.

**Elsewhere.** Accounts that only an event named before the upgrade, or before records were kept, are found at their next event.

**Test.** `TestAccountsThatAreListedWronglyOrNotAtAllAreBackfilled` failed on 1879d136. The three cases of the finds hold.

**Cost.** Two calls to the host for each such account.
