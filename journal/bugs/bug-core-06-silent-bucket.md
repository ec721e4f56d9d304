# core/06: a lost relay led a second feed past a silent bucket

**Found by** a model-run check of the core. It is a part of [K21](bug-K21-lost-relay.md).

**How it showed.** A lone node was lost, and restored elsewhere. It started again within ten minutes, while its way to the bucket gave 503, and gave 8 commits other seqs than its successor.

**Cause.** After a short stop, five seconds of silence counted as the bucket's word that no later history exists.

**Fix.** A relay that has used a bucket reads it before every jump, however short the stop. The patience is gone.

**Not chosen.** To excuse an orderly stop would miss the manual's own restore, which begins with one. To have a restore wait ten minutes proves nothing, since the lost node can start within them.

**What is left** of K21 and [K7](bug-K7-former-voters.md). With no bucket and no member in reach, the disks, flags and answers are those of a power cut, which must recover alone. A relay that never stopped, and reaches neither its successor nor the bucket, also goes on.

**Cost.** If a lone node, or most voters, start in an outage of the bucket, the relay waits for the bucket or for `cluster skip-recovery`. A rolling restart of three or more voters does not. This takes back a choice in [recorded-succession.md](../recorded-succession.md).

**Test.** `TestARestartInAnOutageOfTheBucketWaitsForThatOrAnOperator` (regress/restore) replaces `TestARestartNeedsNoBucket`, which demanded the bug. A model-run check judged it not as strict, since it demands the opposite of that guarantee. `TestAnOldDiskThatReachesNobodyLeadsNoSecondFeed` (regress/leader) is expected to fail.
