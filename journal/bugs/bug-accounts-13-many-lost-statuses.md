# accounts/13: many lost statuses took far over two minutes

**Found by** a model-run check of accounts.

**How it showed.** A quiet host lost 2,000 deactivations. 976 of the accounts were still active 150 s after the sweep.

**Cause.** 256 checks at a time waited for the stream in their jobs, and each round needed a new silent connection.

**Fix.** That of [accounts/11](bug-accounts-11-checks-that-wait-for-sites.md). All the accounts are asked about first, and then share one silent connection. The evidence that a status needs is unchanged.

**Cost.** As there.

**Test.** `TestManyLostStatusesShareOneWait` fails without the fix.
