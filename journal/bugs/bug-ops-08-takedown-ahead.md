# ops/08: an account that was taken down ahead was not resynced when it was restored

**Found by** a model-run check of the operator's tools. It stayed off the feed until the next sweep.

**Cause.** Its commits are refused before any lookup, so its row named no host to ask.

**Fix.** The leader looks such an account up before it reverses the takedown.

**Its check** found that the first version could not restore a DID whose lookups fail. Now the reversal goes on after 2 s, and says that the account waits for its next event or a sweep (`TestTheTakedownOfAnAccountThatCannotBeLookedUpIsReversed`).

**Test.** `TestAnAccountThatWasTakenDownAheadIsResyncedWhenItIsRestored` (regress/restore).
