# N43: a store that returned after a restore and a redaction kept the erased bytes

**Found by** a model-run check of the fix of [L5](bug-L5-unknown-files.md), which caused it.

**How it showed.** `accounts redact` said "erased" while a store had not yet rejoined. It then kept the record, as an unknown file, for a retention.

**Cause.** Unknown files were given up only during an erasure's last stage, and that waited only for members.

**Fix.** Ids are unknown only until the next redaction is erased, so a store that turns up later deletes those files at once. An erasure also waits for the stores that a restore forgot, for the 5 minutes of [N12](bug-N12-stores-not-yet-back.md).

**Cost.** If a store never returns, an erasure in the first 5 minutes after a restore waits for the rest of them.

**Tests.** `TestAnErasureAfterARestoreReachesAStoreThatReturnsLate` fails without the wait. `TestAnErasureEndsTheKeepingOfUnknownFiles` has the first rule.
The check's own case has no verdict now: it wants the command to end while the store is away.
