# A2: `hosts restore` called accounts active that their host would have called inactive

**Found by** a model-run check of the fix for [W9](bug-W9-own-status.md), and a reading of its code. The first row is also Q28.

| How it showed | Cause | Fix |
|---|---|---|
| After a second takedown and restore, the last known status went out within seconds | The first restore's deadline was still set | The deadline is the host's, and each restore moves it |
| A host that answers fewer than 20 accounts a second was overtaken by the deadlines, as the reference host's rate limit makes it | Each account got 50 ms | Each answer gives the host ten more minutes. Only a restored account's first answer counts, so the wait ends |
| The host said "deactivated", and the deadline said "active" while the check waited for a late stream | Every status waited for the stream | An inactive one does not, since consumers have the account as inactive anyway |

**Cost.** A field in the host's row, from format 5 on. An account for which a host does not answer waits ten minutes if it has answered for another. A dead host still takes two.

**Tests.** `TestASecondRestoreWaitsForTheHostAfresh`, `TestARestoreWaitsForAHostThatAnswersSlowly`, `TestJudge`.
