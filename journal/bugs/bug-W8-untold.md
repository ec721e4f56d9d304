# W8: consumers were not told of a gap, a deletion or a new identity

**Found by** model-run checks of the feeds, of hosts, of the clients' record and of real hosts' habits.

| How it showed | Cause | Fix |
|---|---|---|
| An account known only from a sweep had a gap, was deleted or got a tombstone, with no event | Only an account that had been on the feed counted as known to consumers | So does one in `listRepos`. Its first commit must build on the listed head, and a change in its host's list has it checked |
| No `#identity` while the host was down or not read | It was a step of repair, which needs the host | The state sends it 5 s after the change, from a queue of its own |
| An `#identity` from during a takedown never came | It was dropped | It is owed |
| A `did:web` whose document went with it was never `deleted` | Any event needed a document | An inactive status goes on after the 30 s, and counts if it is from the last host named |
| With `--directory-mirror`, an account that no host has was `active` | An identity alone counted as an account | It does not |

**Failed on the way.** The gap of a listed account still went out as a commit: a sweep replaced the listed head while the check waited.

**A case that does not hold.** `flow-no-sync`, like K120, wants a `#sync` while the host's head has a lower rev than the one relayed. No valid one exists. One of the
host's head breaks the promise that revs never go back. One that repeats ours names a commit that the host does not have, and after a move has the wrong key.
Consumers get a status instead: see [K120](bug-K120-host-goes-back.md). The other seven hold.

**Cost.** A host that is over 5 s late with its `#identity` gives consumers two. A gap in a listed account costs a resync. The state has a new table, from format 5 on.

**Tests.** `state/told_test.go`, `TestSuspect`, `TestAChangeOfIdentityIsAnnouncedOnce`, `TestADeletionThatTookItsDocumentGoesToTheSequencer`, `TestAnIdentityAloneIsNoAccount`.
