# J2: a test passed only while the edge's cache was warm

**Found by** CI. `TestNothingIsUploadedWhileANodeHasACopyOfThePrefix` then failed 1 of 6 local runs, with close code 1011.

**Cause.** It read the feed from cursor 0 while its bucket refused every request. The oldest events were only in the bucket, and an edge keeps history for 20 s. When the wait before that read took longer, 1011 was the right answer.

**Fix.** The test reads on from its last seq, which the stores have. Every assertion stays, and the whole feed is still replayed at the end. It passed 20 of 20, and a model that had not written the change found it as strict.

Seven whole runs of `test/regress` and `test/blackbox` on nine cores then showed no other failure of a test. A review found one more race, in the new test of [G22](bug-G22-probe-that-is-cut.md).
