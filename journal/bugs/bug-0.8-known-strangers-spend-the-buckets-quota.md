# Three addresses spend all strangers' reads of the bucket

**Found** in the design, and accepted as a price in [one-admission](../one-admission.md#the-bucket).

**Cause.** Each address may have 20 million reads, and all together 50 million.

**Fix.** The last fifth of the total is for addresses that have had under 10,000, which is a thousandth of it. That is about 10 GB of events each. It now takes a thousand addresses to lock strangers out.

**Not taken.** Equal shares need the number of addresses in advance, and a share of what is left denies the first address one whole replay.

**Cost and limits.** Heavy readers share 40 million and not 50. Anyone with a thousand addresses, as in an IPv6 /48, can still spend it all, and keys are the answer to that.

**Test.** `TestAFewAddressesCannotSpendAllStrangersReads`, with the default quotas. Two addresses get their 20 million as before, and without the fix the third gets the other 10.
