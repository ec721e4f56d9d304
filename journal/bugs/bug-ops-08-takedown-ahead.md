# ops/08: an account that was taken down ahead was not resynced when it was restored

**Found by** a model-run check of the operator's tools. It stayed off the feed until the next sweep.

**Cause.** Its commits are refused before any lookup, so its row named no host to ask.

**Fix.** The leader looks such an account up before it reverses the takedown.

**Cost.** That reversal fails while the directory does.

**Test.** `TestAnAccountThatWasTakenDownAheadIsResyncedWhenItIsRestored` (regress/restore).
