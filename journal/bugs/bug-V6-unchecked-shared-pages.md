# V6: a patched copy counted as whole with its shared pages unchecked

**Found by** a model-run reading of [amended copies](../amended-copies.md). On whole nodes it did not show in one try, since a small store is scrubbed within seconds. The unit test shows it.

**Cause.** Only the edited pages were read back. The heir has a new id, so the scrub's pass that was under way passed over it.

**Fix.** An amendment reads the whole heir. If that fails the store has no copy, and fetches one as it does without a base.

**Cost.** An erasure reads each patched segment once on each of its stores. It still writes and sends only what changes. The time was not measured.

**Test.** `TestACopyWithDamageInAPageThatIsNotEditedGetsNoHeir` (store/disk).

**V5** did not show either, and by reading is gone: a batch in an unknown extent is erased in place, and keeps its other events. Only one that is damaged is cut. The manual's caveat was out of date.
