# A create that is listed twice becomes a `#sync` (t-ops/11)

**Found by** a model-run check of the operator's tools.

**How it showed.** Consumers got a `#sync` in place of the commit, though the manual said that a path which is named twice gets its net op.

**Cause.** `FoldOps` refuses ops that cannot follow each other, on purpose.

**Fix.** The manual now says so. Folding the second create was tried and taken back: `TestRefusals` demands the refusal, and no real host is known to send one.

**Elsewhere.** Nothing.

**Test.** `TestRefusals`. The find's case does not hold, since it asks that an invalid commit be relayed.

**Cost.** None.
