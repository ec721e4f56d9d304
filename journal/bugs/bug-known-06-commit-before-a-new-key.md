# A commit that was sent just before a new key becomes a `#sync` (K24)

**Found by** a model-run check of the known bugs. It stays open: no safe fix is possible, and its case still shows.

**How it showed.** Accounts posted, and changed their keys 300 ms later. About half of those posts did not go out as commits.

**Cause.** A commit waits for the next poll of the directory, up to 0.8 s, and that poll's operations are applied first.

**Why no fix is safe.** Take polls that begin at 0 and 800 ms, and a commit under the old key that arrives at 400 ms. In one history the key changes at 700 ms, and the commit is valid. In the other it changes at 100 ms, the directory's clock is 600 ms fast, and a thief has signed the commit. The first poll is empty in both, and the second brings the same bytes. So a relay that delivers the one delivers the other. Only a poll that begins after the commit and lacks the operation proves the order, and that is the fence itself.

| Other evidence | Why not |
|---|---|
| The operation's date against the poll's `Date` header | The header may be a proxy's. A slow one has let 17 of 20 old hosts' commits through (known/05) |
| A commit under the new key builds on it | [Built before](bug-K24-commit-in-flight.md). It vouches for a rev and a tree, and consumers that check signatures refuse the commit, with no `#sync` |
| More polls | The public directory's limit allows none. `--plc-unlimited` shortens the window to about 20 ms |

The `#sync` is the safe error. P2 gave the reason that the two commits look alike, and now gives this one.

**Test.** `TestACommitFromJustBeforeANewKeyGoesOut` is expected to fail.
