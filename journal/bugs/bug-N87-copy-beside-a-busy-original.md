# N87: a quick copy of a folder deleted a busy original's segments

**Found by** a model-run check of the fix of K3, in [L5](bug-L5-unknown-files.md).

**How it showed.** A copy with `--rewrite-after 1s` was started beside the original, and given a redaction at once. It deleted all that the original had uploaded since the copy was made.

**Cause.** A rival shows only by an upload after the jump, and the erasure came before the next.

**Fix.** After a jump nothing is deleted in the bucket for twice the longest span among the last segments from before it and the unknown ones. The copy's own `--rewrite-after` says nothing of the original's. A fixed wait would have to be 20 minutes.
That alone failed the check's own case, whose original had only just been given a longer `--rewrite-after`. So a start with no restore that finds later objects waits for at least a minute.

**Cost.** With the defaults and steady traffic, an erasure in the bucket ends no sooner than about a minute after a jump. An original with few events has short spans, and can still be missed.

**Test.** `TestAQuickCopyWaitsToSeeABusyOriginal` fails without the fix.

The wait and its test have been replaced by [a lease](bug-K3-lease.md).
