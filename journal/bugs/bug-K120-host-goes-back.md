# K120: a host went back, and consumers got no event

**Found by** model-run checks of real hosts' habits and of `--directory-outage=flow`.

**How it showed.** A host lost its last three commits, or an old host's commit was relayed in an outage of the directory. The account then stayed quiet. Consumers kept commits that the host does not have, and only `getRepoStatus` said so.

**Cause.** The relay's only way to say so was a `#sync`, and none is valid while the host's rev is below ours.

**Fix.** The state announces `active: true` with the status `desynchronized`, which the protocol has for this, and a plain `active: true` after the `#sync` or check that ends it.
It is repeated after a host's own `#account`, which would hide it. Since it is now an event, it needs what other statuses need: the stream has had its turn, and the host has kept to its answer for 10 s.
Without the first, a late new host that signs our head again would have been called desynchronized.

**A case that does not hold.** `flow-no-sync` asks for a `#sync`, which would take a rev back. `TestConsumersHearThatAnOldHostWasRelayedInAnOutage` replaces it, with the same steps.

**Cost.** Two more events for each rewind. On a silent host `getRepoStatus` says `desynchronized` after about 20 s, where it took 3 s.

**Tests.** `TestConsumersAreToldThatAHostHasGoneBack`, `TestRevsNeverGoBack`, `TestJudge`, and the one above.
