# t-ops/03: the end of an imported takedown of a host is never told

**Found by** a model-run check of the operator's tools (`t-ops`), at 04992419.

**How it showed.** After `hosts import` and `hosts restore`, the feed had the accounts' commits and no `#account`. Consumers that came from the old relay kept them hidden.

**Cause.** The host was banned from the start, so its accounts had no identity, and no status is told of such a DID. At the reversal the status told was still "active".

**Fix.** From version 9, an account with no identity that is restored with its host counts as having been called `takendown`. So its return is told once it is looked up. Looking all up at the reversal, as `accounts restore` does for one, would cost a large host hours of the directory's budget.

**Test.** `TestTheEndOfAnImportedTakedownIsTold`.
