# V20: some moved accounts stayed off the feed until a sweep

**Found by** a model's reading of the code, as [what was left](../unseen-moves.md#what-is-left) of an earlier fix.

**How it showed.** A former host sent the only sign of an account that had moved to a silent host. If that host lacked `getLatestCommit`, the account was not found before a sweep, and never without sweeps.

**Cause.** The leader asked with that one call.

**Fix.** It falls back to `getRepoStatus`, and then to the first page of `listRepos`, as repair does. A lead also outlasts a tombstone now, since that can be undone. That part is by reading, and has no test.

**Left.** A sweep is still needed where the refusal could not be set aside, and for an account that the fifth release evicted.

**Cost.** Up to two more calls for each lead at such a host.

**Test.** Both rows of `TestAnAccountThatMovedToASilentHostIsFoundWhateverCallsThatLacks` fail without the fix.

`TestAnAccountThatMovedToASilentHostIsFoundThoughItsCommitCannotBeSetAside` shows the first of what is left, with no audit log. No fix was tried.
