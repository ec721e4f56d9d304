# edge/06: a quiet filter cannot resume on a plan with no history left

**Found by** a model-run check, in `finds-0.8/edge`.

**How it showed.** Three of ten consumers that saved every progress message got 429 after a break of 3 s.

**Cause.** Progress can be 20 s old, and only 10 s counted as live.

**Fix.** With a filter 30 s do: see [what is live](../what-is-live.md), which also has what is left.

**Test.** `TestAQuietFilterResumesFromAnyProgressWithoutHistory`. The case holds.
