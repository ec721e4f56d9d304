# y-records: a deleted record came back though its host had shown a later head

**Found by** a model-run check of fixes, in `y-records`.

**How it showed.** An inactive account deleted a record with no event, and returned. The relay saw the later head in an export just before the host went down (01), or only in `getRepoStatus` (02). It then served the kept record.

**Cause.** A later head was recorded only after a failed fetch, and only from `getLatestCommit`.

**Fix.** An export's head is recorded too, and the status gives the rev where `getLatestCommit` gives none.

**Test.** `TestNoKeptRowComesBackOnceAnExportOrAStatusHasShownALaterHead`.

**Cost.** An imported account, whose status has a rev that its host made up, is not recalled while `getLatestCommit` fails. It counts in `lacking`.

## Deleted while paused

The same check showed two more ways, on real processes. Release 0.8 has neither.

| How it showed | Cause | Fix |
|---|---|---|
| Only the host's stream was down. After about 25 s the deleted record was served (4 of 4) | A recall for a host with no stream asked it nothing | It asks for the head first, as a recall after a failed export does. That includes a host that rests, and none that is banned or removed |
| 0.8 had heard of the later head, the host went offline, and the relay was upgraded (03, 3 of 3) | 0.8 records no such answer, and an account with no question counted as tracked | The state keeps the seq of its step to version 9. A debt from before it is not tracked, so only the host can vouch for it |

**What failed.** To let every debtor wait for its own calls. At a host whose calls hang, they queue for eight slots, and none of 60 accounts had its records after 90 s. One timeout now stands for all of a host's debtors for a minute, unless another call is answered.

**Cost.** One or two calls for each account that returns at a host with no stream, and up to a timeout of 20 s if they hang. An account that was owed at the upgrade, at a host that is gone, stays in `lacking` as under 0.8.

**Left open:** a host that answers nothing cannot show a write. That is the price of [serving kept rows without it](bug-0.8-kept-06-a-takedown-needs-the-host-to-be-undone.md). `TestARecordThatIsDeletedUnseenStaysAwayThoughItsHostIsGone` expects it.

**Tests.** `TestAHostWithNoStreamIsAskedBeforeKeptRowsComeBack`, `TestAPauseThatEndsAsTheStreamBreaksBringsNoDeletedRecordBack`, `TestAHostWhoseCallsHangDelaysKeptRowsOnlyOnce`, and in `test/upgrade` `TestNoKeptRowComesBackOnceTheHostHasNamedALaterHeadToTheEighthRelease`.
