# Asking for heads used up the host's rate limit

**Found by** a model-run check, `chains`.

**How it showed.** Accounts that had moved 300 days before posted 40 commits a second, at a host with the reference PDS's limit. After 400 s, 11,475 of 16,012 commits had not come.

**Cause.** Each of them needed two heads, of two calls each.

**Fix.** [The doubt ends after a week](../a-doubt-ends.md), so those accounts cost no call.

**Tests.** `TestABacklogIsTheSameWhateverItsAccountsPast` counts the calls. The case holds.

## A crowd that has just moved

It still needs its heads. With 2,000 such accounts the limit was used up, their checks held all of the host's jobs, and a neighbour's takedown was not told within a minute.

Repair now reads the `RateLimit` headers of each answer (`repair/allowance.go`). Checks of arrivals stop at an eighth of the limit, give up their jobs until the window ends, and call their accounts `desynchronized` after two minutes. All calls stop just short of the limit. `TestACrowdsChecksKeepWithinItsHostsRateLimit` failed before, and now meets no 429.

| Option | Outcome |
|---|---|
| Ask only `getLatestCommit` | Not built. A host that names a head for an account which it has yet to import and activate would let a stray out |
| Take 1,000 heads from one page of `listRepos` | Not built. An import does not update the reference PDS's list, so that can name a stray |
| Take the head from `getRepo`, which has a limit of its own | Not built. It would about triple the rate, for a second way to ask |

**Cost.** At the reference PDS about 1,300 heads come through in five minutes, so a larger crowd waits.
