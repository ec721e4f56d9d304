# Q36: on a bucket that refused writes, a copy deleted the window of an original that ran

**Found by** a reading of [the lease](bug-K3-lease.md), and a model-run check of the operator's tools.

**How it showed.** The bucket was over its quota. A copy of a folder with a lower `--retention` deleted all of the original's objects after 5 minutes. A redaction on the copy would have too.

**Cause.** A store that could not write the lease took 150 quiet looks for proof that it was alone. A rival that cannot write is just as quiet.

**Fix.** Without the lease a store deletes only what every copy of its state has expired. That is what is below the window, unless the retention was lowered within the last old retention, which the state now remembers.

| Option | Why not |
|---|---|
| Only the first half: delete what has expired | It was written first. The check's copy had a lower retention |
| Answer by deleting a second object | It works once. After that, and after an upgrade, a missing object means nothing |
| Keep the retention in the lease, or in the folder | The one is deleted to call a rival, and a restore drill has a new folder |
| Delete nothing without the lease | Any restart while the bucket is full would leave it full for good |

**Cost.** If the seq jumps while the bucket refuses writes, erasures there wait until it takes one. A lower retention then frees nothing in it: the operator raises the quota, or deletes the oldest segments.

**Tests.** `TestTwoHistoriesThatCannotWriteTheLeaseDeleteOnlyWhatHasExpired` (outside/archive) fails without the rule. `TestALowerRetentionIsRememberedForAsLongAsTheOldOne` (sequencer/state).

This fix and its tests have been replaced by [a stricter rule](bug-G32-no-lease-no-deletion.md).
