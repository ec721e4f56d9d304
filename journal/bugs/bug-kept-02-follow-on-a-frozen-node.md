# `backfill --follow` hung on a frozen node (kept/02)

**Found by** a model-run check of kept records.

**How it showed.** Behind a balancer, the node that the command read was frozen. After 130 s it had printed none of 10 new records.

**Cause.** It read with no deadline.

**Fix.** A feed that brings no byte for a minute, not even a ping, has ended. `backfill` then reconnects.

**Elsewhere.** `tail` shares the connection's code, and now ends with the cursor to resume from.

**Test.** `TestBackfillLeavesANodeThatHasFallenSilent` in `internal/operator` failed on 1879d136. The find's case holds.

**Cost.** None.
