# t-core/03: a leader with a fast clock never adds the host that an account moves to

**Found by** a model-run check of the core (`t-core`), at 04992419.

**How it showed.** With the leader's clock eight days fast, an account that moved to an unknown host left the feed with no notice, and stayed off once the clock was right.

**Cause.** The leader held its own clock against the proved time at which the host became a candidate, so each had expired at once.

**Fix.** The leader's tasks for hosts use the proved time: candidates, dead hosts, dormancy and refusals.

**Test.** `TestTheHostThatAnAccountMovesToIsAddedThoughTheLeadersClockIsFast`.
