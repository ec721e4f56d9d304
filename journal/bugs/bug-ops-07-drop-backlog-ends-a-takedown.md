# ops/07: `drop-backlog` ended a takedown's dropping

**Found by** a model-run check of the operator's tools. What the host sent afterwards went out at `hosts restore`.

**Cause.** A takedown was remembered only as "no cursor", and the drop gave the host one.

**Fix.** From version 7, a drop whose end the relay has found itself leaves such a host in the policy's list `Dropping`. Only the unban or an explicit `--through` takes it out. That also covers a `hosts restore` that is interrupted, and repeated later.

**Test.** `TestATakedownGoesOnDroppingAfterItsBacklogWasDropped` (regress/restore).

That made `hosts restore` refuse a host which had since erased its last event, and `TestARevFromTheFutureBringsNoDroppedBacklogBack` was narrowed for it. The search now takes the stored cursor for the end if the host calls the next seq future, and the test has both forms.
