# V3: a lookup could crash a sequencer that was stopping

**Found by** one run of the sequencer's tests, which panicked in a lookup's goroutine.

**Cause.** A lookup is shared, so it runs apart from its callers. The term's end waited only for those, and the state could then be closed under it. That is by reading: the panic's first lines were not kept.

**Fix.** The lookup counts as a call.

**Cost.** None.

**Test.** `TestTheStateIsNotClosedUnderALookupWhoseCallerHasGone` (sequencer).
