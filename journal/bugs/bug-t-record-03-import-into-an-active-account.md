# t-record/03: an import into an active account on the reference PDS was never noticed

**Found by** a model-run record of clients, on two reference PDSes.

**How it showed.** A user activated a new account before importing its repository, or put an earlier export back. After eight sweeps apps still had the wrong records, with no `desynchronized`. `explain` saw the difference, and promised that a sweep would mend it.

**Cause.** That host's `importRepo` sends no event and leaves `listRepos` as it was. A sweep goes by the list.

**Fix, in part.** `explain` no longer promises that. A sweep asks the host about up to 25 accounts that have moved in within two hours and one interval.

At first `explain` had the account checked. A model-run test showed that this turned the commits of a stream that was a minute late into a `#sync`, so it was undone, and `TestExplainCostsALateStreamNoCommit` guards that.

**Still open,** so its case does not hold. There the moved accounts now become `desynchronized`, but apps and backfills still lack their records. Any other such import shows only at the account's next commit. To find it, each sweep would have to ask about every account, which at the reference host's rate limit takes hours for a large one.

**Cost.** Up to 25 more calls in a sweep.

**Tests.** `TestAHeadThatNoListShowsIsFoundSoonAfterAMove` fails without the fix. `TestAHeadThatNoListShowsIsFound` shows the open part.
