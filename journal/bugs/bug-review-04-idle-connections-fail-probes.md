# review/04: idle connections fail the probes

**Found by** a model-run check of the code.

**How it showed.** 32 idle connections to `--metrics-listen` left every probe unanswered.

**Cause.** The listener accepted no more at its limit.

**Fix.** That port uses the public port's listener, in which the oldest connection gives way. The cluster port already did so.

**Test.** `TestIdleConnectionsKeepNoProbeOut`.

**Cost.** A scraper's idle connection can be closed sooner.

**Its check** found that 800 silent connections which redial still failed every probe, since each kept its place for 250 ms. One address now has half the places, and its next connection takes its own oldest one's at once (`TestAPortForRequestsLeavesHalfItsPlacesToOtherAddresses`).
