# core/16: after a restore, one unreadable object ended every sweep

**Found by** a model-run check of the core. Nothing was rewritten or expired, and the status did not name the object.

**Cause.** `describe` returned any error but damage or absence, and the sweep ended with it.

**Fix.** The object is offered with its `Problem`, as a store's file is, and the sweep goes on. It may be what stands in for a missing segment, so `skip-lost` now refuses to give up missing objects while it is unread, as the manual said.

**Test.** `TestAnUnknownObjectThatCannotBeReadIsNamedAndStopsNoExpiry` (regress/restore).
