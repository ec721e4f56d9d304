# review/04: idle connections fail the probes

**Found by** a model-run check of the code.

**How it showed.** 32 idle connections to `--metrics-listen` left every probe unanswered.

**Cause.** The listener accepted no more at its limit.

**Fix.** That port uses the public port's listener, in which the oldest connection gives way. The cluster port already did so.

**Test.** `TestIdleConnectionsKeepNoProbeOut`.

**Cost.** A scraper's idle connection can be closed sooner.

**Its check** found that 800 silent connections which redial still failed every probe, since each kept its place for 250 ms. A share of half the places for an address mended that, and the check then found that it cut 24 honest scrapes at once. Now, only when the port is full, the address with the most connections that await no answer loses its oldest at once (`TestSilentConnectionsOfOneAddressGiveWayAtOnce`, `TestRequestsThatAreBeingAnsweredKeepTheirPlaces`).
