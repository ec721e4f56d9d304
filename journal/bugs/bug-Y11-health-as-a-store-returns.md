# Y11: every reader says 503 for a moment when a store returns

**Found by** a model-run check of the fixes for health.

**How it showed.** One of two stores was killed or paused for 8 or 25 s, and both readers rightly said 200 with a warning. When it returned, both said 503 for 80 to 200 ms, in 3 of 7 outages. No event was lost.

**Cause.** The fix for [V2](bug-V2-health-of-stranded-readers.md). A reader's timer of how long its events have waited runs on through the outage, and `plan.Unstored` hides it only while the view lacks stores. So it shows from the store's return until the reader's next heartbeat.

**Fix.** The reader's timer stands at zero while its view lacks stores, so only a wait of 5 s with enough stores up counts.

**Test.** `TestAReaderIsNotBlamedJustAsAStoreReturns`, which moved from `sequencer/plan` to `ingest` with the decision.
