# Y22: a check trusted a list that had failed, or was stale

**Found by** a model-run check of the fix for [G24](bug-G24-taken-down-and-called-active.md), which caused it. It takes a host with no `getRepoStatus`.

| How it showed | Cause | Fix |
|---|---|---|
| After one 503, a reactivated account stayed inactive until the next sweep | The list's error was dropped | The check is tried again |
| A cached list deactivated an active account, and a slow list held up 300 repairs | Every check that a sweep had raised read the list | It is read only for an account that is inactive |

**Cost.** That undoes a part of G24. If such a host names a head for an account that it has taken down, and the `#account` was lost, the account stays active, as at afaf386. One answer of the list does not tell that from a stale list.

**Tests.** `TestAListThatFailsInACheckIsAskedAgain` and `TestAListAloneDeactivatesNoAccountThatHasAHead`. `TestALostTakedownIsFoundInTheListAlone` is expected to fail.
