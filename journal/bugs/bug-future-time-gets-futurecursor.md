# A future time gets `FutureCursor`

**Found by** a model-run check of the operator's tools, from a lead of the check of the feeds.

**How it showed.** One or two of 12,000 consumers that asked for a future time, as the first event after a restart came, got `FutureCursor`.

**Cause.** The search for a time read order records that were newer than the confirmed head, and ended above it.

**Fix.** `Seek` ends at that head. Later events are live ones, and are sent.

**Test.** `TestAFutureTimeEndsAtTheHeadThatWasConfirmed`.

**Cost.** None.
