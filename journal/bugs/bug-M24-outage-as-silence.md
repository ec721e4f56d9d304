# M24: an outage counted as the host's silence

**Found by** a model-run check of repair.

**How it showed.** After a restart, a host repeated our last event and took 10 s for the next. Its backlog became a `#sync` 7 s after the connection opened.

**Cause.** Silence was measured from the last new event, whether or not anything was connected. A new connection then needed only that repeat and 2 s.

**Fix.** Only time on an idle socket is silence. Each new connection needs 15 s of it, summed over the next ones if the host ends them. That replaces the rule of the repeat, and the one for short connections.
The first connection after a break is kept for 30 s if the host has named a commit that it has not reached.

**Cost.** On a silent host every check that ends in an event takes 17 s or more. One of a host that had long been silent took 4 s.

**Tests.** `TestCatchUp`.
