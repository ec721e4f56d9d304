# An import after the activation got no `#sync` unless a post followed at once

**Found by** a model-run check of clients, on the reference PDS. The [earlier fix](bug-listed-account-gets-no-sync.md) held only with such a post.

**How it showed.** A user moved, activated the account, and imported its repository 4 s later. An app fetched the empty repository at the activation. The first post, a minute later, chained, so the app never fetched again.

**Cause.** The `#sync` of the empty repository is dropped, and that breaks the chain unless a break follows anyway. The import's made-up rev looked like such a break, though the head was the one that consumers had.

**Fix.** That head is known by its CID, so no break is counted on.

**Left.** The imported head has the former key's signature, so the `#sync` comes only with the next commit, which it replaces. A tree that is older than the account's last commit breaks no chain at all, as a model-run check showed on reference hosts: its `#sync` is taken for a replay. Breaking the chain for it would turn the next commit into a `#sync` after any such replay, and was not tried. Both are t-record/03, and `TestASyncIsOwedIfANewHostIsActivatedWithAnOlderTree` is expected to fail.

**Test.** `TestASyncIsOwedForSuchAnImportThoughNoCommitFollows` fails without the fix. The first case holds.
