# An election forgot that a commit was refused (V9)

**Found by** a model-run check of commit chains. A later one showed that a reset connection is enough.

**How it showed.** The leader refused three commits at a move, and died before its receipt arrived. After the account's return a `#sync` stood in for them.

**Cause.** Ingest set such commits aside from the receipt, and that of a repeated batch had no verdicts.

**Fix.** From version 7 on the state sets them aside itself, in the entry that refuses them, and a repeated receipt names the claims that lie in such a row. Keeping only the verdicts would not have outlasted the reader's crash.

**Elsewhere.** A commit that is refused for its key is treated alike.

**Tests.** `TestACommitThatTheDirectoryOvertookIsSetAsideThoughItsReceiptIsLost`.

**Cost.** A commit in flight at a new key now has a row for up to 72 hours, or until the account's next commit.
