# kept/07: an account that deleted many records cannot be listed

**Found by** a model-run check, in `finds-0.8/kept`.

**How it showed.** With 200,000 deleted likes and a bucket 50 ms away, each `listRecords` took 8 s and got 503.

**Cause.** A list passed 1,024 dead keys for each read of the bucket, and one that ran out of time gave no cursor.

**Fix.** A step passes up to 8,192, and after 4 s a page ends at the last key that it has passed. That is a real key, so a node of 0.8 reads the cursor alike. Skipping a stretch that has as many deletes as rows was rejected: the deletes may be of later records with keys in its range.

**Test.** `TestAListPassesAnyNumberOfDeletedRecords`. The case holds. With 2,000,000 deletes, its first page came after 4 s.

**Cost.** A page can be empty and have a cursor, where the request used to fail.
