# chains/07: a sweep stopped at accounts that had left

**Found by** a model-run check, in `finds-0.8/chains`.

**How it showed.** A host listed 2,500 accounts that had moved away, as deactivated, and then 50 quiet ones. The relay stopped after 1,100 lookups, and `listRepos` lacked the 50.

**Cause.** A sweep gives up once 1,000 more lookups have found strangers than the host's own accounts. That is meant for made-up accounts, and counted those that had left.

**Fix.** Inactive entries have a count of their own. When it is used up, the sweep passes over them, and goes on with the active ones. So those need no lookup of the leavers at all, however many there are. The case holds.

**Cost.** A host that makes up accounts can cause twice as many lookups in a sweep. Its own inactive accounts, behind over 1,000 leavers, are still found only by later sweeps.

**Not built.** Not counting an account whose audit log names the host. A host that has lost 50,000 would have all of them looked up before its first active account.

**Test.** `TestASweepGoesOnBehindAccountsThatHaveLeft`.
