# Q12: under `flow`, a failover stopped the feed for 10 s while the directory hung

**Found by** a model-run check of the core. afaf386 did the same.

**How it showed.** With `--directory-outage=flow` and the directory's packets dropped, each change of leader stopped the feed for 10 s, where the manual says 1 s. Health said `ok`.

**Cause.** Each term gave its first request the patience that is meant for a restarted relay's backlog.

**Fix.** That patience is left for a leader whose predecessor was not keeping up, or was not heard in the last minute. Health warns once a first request has waited a second.

**Cost.** None.

**Test.** `TestALeaderThatTakesOverWaitsNoLongerForAHangingDirectory` (fence).
