# N22: an account's first commits were dropped, with no `#sync`

**Found by** a model-run check of hosts.

**How it showed.** A new account wrote while its document could not be had, or its first two commits changed places. The chain began later, and nothing told consumers.

**Cause.** The state notes a refused rev only for a DID that it has resolved, so that strangers cannot make rows. The leader's memory of the others stood down once
the account had a head. A verified commit below the head was not noted at all.

**Fix.** The leader remembers the lowest refused rev, and stores it with the account's first identity. A late commit that the chain builds on makes a `#sync` owed.

**What remains.** That memory is the leader's, so a change of leader between the last refusal and the first answer loses it.

**Test.** `TestFirstCommitsThatAreDroppedAreToldOf`.
