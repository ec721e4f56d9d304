# feeds/05: the feed stopped, and consumers got no `FeedHalted`

**Found by** a model-run check of the feeds.

**How it showed.** With the voter's disk full, or the only ingest node killed, a live consumer got nothing for 30 s, and the edge's health was 200.

**Cause.** The notice, health and `explain` each had a list of what stops the feed, and the status had none. No list had these two.

**Fix.** The leader puts every cause into its heartbeat's reply, and `HeartbeatReply.Halts` is the only list. Health, `/readyz`, `explain` and `FeedHalted` read it, and the status has a line `Halted` for each. That no host is connected still fails `/readyz` without a notice, since no event waits.

**Cost.** The notice for a lack of stores has other words.

**Test.** `TestEverySignShowsThatNoNodeReadsTheHosts` (regress/leader). The simulated disk cannot be nearly full, so the full voter has only the finder's case.
