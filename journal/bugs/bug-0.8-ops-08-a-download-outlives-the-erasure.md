# A download outlived the erasure

**Found by** a model-run check (ops/08).

**How it showed.** A client had begun a `getSegment` of 33 MB. The account was redacted, the command said "erased", and the client then read the whole file.

**The cause.** A finished answer waits in memory or in a scratch file until it is sent, and the erasure did not ask about those.

**The fix** (`backfill/answers.go`). Each `getSegment`, `getBlock`, `getRecord` and `listRecords` notes how many redactions the node had heard of when it began. The node's heartbeat holds the erasure while one is older than a redaction, and after 10 s that is cut off.

To cut at once would break every backfill at each page of a host's redaction. To cut only those with the account's rows needs a list of accounts for each answer. Not built.

**Cost.** An erasure can take 10 s longer, and an unrelated download that needs over 10 s more must be asked for again. What the sockets have taken already is still delivered.

**Test.** `TestNoDownloadOutlivesAnErasure`, with ten downloads.
