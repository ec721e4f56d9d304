# outside/08: a private relay cannot be imported

**Found by** a model-run check, in `finds-0.8/outside`.

**How it showed.** `hosts import` ended at the 401 of `listHosts`, though it had the admin password.

**Cause.** It read the public list first.

**Fix.** With the password it goes on to the admin's list, which in driftwood has every host. `DRIFTWOOD_KEY` is not sent, since that is a key of this relay and not of the other.

**Test.** `TestAPrivateRelayIsImportedWithItsPassword`. The case holds.
