# outside/07: the shipped unit cannot run a follower

**Found by** a model-run check in `finds-0.8/outside`.

**How it showed.** With `DRIFTWOOD_FOLLOW` set, the unit's command ended at once: "--runtime-dir is not for a follower".

**Cause.** The unit gives three flags that a follower refused.

**Fix.** A follower passes over those three. Giving them as `Environment=` lines was not taken, since the path of a credential there needs a newer systemd than the unit does. The install steps make the file of variables private, and the docs show a credential for the key. That has not been run under systemd.

**Test.** `TestAFollowerRunsWithTheFlagsOfTheShippedUnit`.
