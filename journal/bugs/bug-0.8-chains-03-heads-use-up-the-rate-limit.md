# Asking for heads used up the host's rate limit

**Found by** a model-run check, `chains`.

**How it showed.** Accounts that had moved 300 days before posted 40 commits a second, at a host with the reference PDS's limit. After 400 s, 11,475 of 16,012 commits had not come.

**Cause.** Each of them needed two heads, of two calls each.

**Fix.** [The doubt ends after a week](../a-doubt-ends.md), so those accounts cost no call.

**Tests.** `TestABacklogIsTheSameWhateverItsAccountsPast` counts the calls. The case holds.
