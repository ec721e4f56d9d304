# Consumers got no `#sync` for a tree that they could have fetched

**Found by** a model-run check of clients, on reference hosts. [One fix](bug-accounts-03-first-post-after-an-old-rotation.md) and [another](../dates-only-ask.md) had caused it.

| How it showed | Cause | Fix |
|---|---|---|
| A listed account lost commits just before a move, or moved with an older backup. Only its next commit went out | After any move, any `since` was excused | Only a list that was off before the account was first listed is. A later rev for the same commit is not stored |
| So did a `did:web` that was restored | A first commit that had been parked was not compared with the list | Every first commit is |
| An account was activated, and imported 4 s later. Apps kept the empty repository | Its `#sync` was dropped as a stray | Dropping one that follows the activation breaks the chain |

**Its check** found a needless `#sync` at a quiet account's second move. The row now remembers that its list was off.

**Tests.** `TestASyncFollowsAFirstCommitThatDoesNotBuildOnTheTreeThatWasListed`, `TestASyncFollowsAnImportIntoAnAccountThatWasAnnouncedAsActive`, `TestASecondMoveCausesNoSyncForAListThatWasOffSinceTheFirst`.

**Cost.** A quiet account with an old key rotation gets a needless `#sync` after a move, as in the sixth release. By the code, one that has not written since a move from before its listing, and is then restored from an older backup, still gets none.
