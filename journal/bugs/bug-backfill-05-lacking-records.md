# `lacking.records` counted writes, and never fell (backfill/05)

**Found by** a model-run check of backfills.

**How it showed.** One record with a key of 300 bytes was written five times and deleted. Every plan, of any collection, then lacked 5.

**Cause.** It was one sum.

**Fix.** Such a record gets a row with no payload and a hashed key, under a topic of its own, which dies as the record would. A plan counts the live ones of its collections.

**Elsewhere.** Listings and `/xrpc/_backfill` count alike. What 1879d136 has counted has no marks, and stays in the sum until the records are dropped.

**Test.** `TestOnlyExistingRecordsOfItsCollectionsCountAsLackingFromAPlan` failed on 1879d136. The find's case holds.

**Cost.** Once there is a mark, each plan reads the marks. After 2 s it gives the number ever written instead.
