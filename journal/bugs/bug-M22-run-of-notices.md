# M22: a run of notices counted as caught up

What was left open here is settled in [told and seen](../told-and-seen.md).

**Found by** a model-run check of repair.

**How it showed.** Ten commits behind 1,800 `#identity` events became a `#sync`.

**Cause.** [N55](bug-N55-event-times.md) let a stream that advanced for 30 s with no commit count as caught up. A notice also passed for a live event, though nothing dates it.

**Fix.** That rule is deleted, and only a commit can show that a stream is steady. Going by the notices' own times was rejected, since some hosts stamp them as they send.

**Cost.** While a host sends nothing but notices, a lost commit or status waits for its next commit, or for its silence.

**Tests.** `TestCatchUp`. Its row "no commits to go by" asserted the deleted rule.
