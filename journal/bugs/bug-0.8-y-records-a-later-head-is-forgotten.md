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

**What failed.**

- To let every debtor wait for its own calls. At a host whose calls hang, they queue for eight slots, and none of 60 accounts had its records after 90 s.
- To let one timeout stand for all of a host's debtors for a minute. A model-run check (`t-losses/02`) had a proxy answer 504 after 15 s, or 503 with an hour's `Retry-After`. Neither is a timeout, and the records stayed away. And one account's timeout left the others unasked.

Now the whole question has 25 s, and waits for no slot. A pause that comes with a server error is no answer, while one for a rate limit puts the recall off. Only 16 slow failures in a row stand for the host's other debtors, for a minute. The question begins 10 s before the recall is due, and ends at a dial that fails. Without that, a host that is cut off delayed its records by 20 s, and `TestAnAccountLargerThanTheMemoryIsRecalled` failed.

**Cost.** One or two calls for each account that returns at a host with no stream, 32 at once at most, and up to 25 s if they fail slowly. An account that was owed at the upgrade, at a host that is gone, stays in `lacking` as under 0.8.

**Left open:** a host that answers nothing cannot show a write. That is the price of [serving kept rows without it](bug-0.8-kept-06-a-takedown-needs-the-host-to-be-undone.md). `TestARecordThatIsDeletedUnseenStaysAwayThoughItsHostIsGone` expects it.

**Tests.** `TestAHostWithNoStreamIsAskedBeforeKeptRowsComeBack`, `TestAPauseThatEndsAsTheStreamBreaksBringsNoDeletedRecordBack`, `TestTakedownsAreUndoneHoweverADownHostFails`, `TestCallsThatHangForOneAccountBringNoOthersDeletedRecordBack`, `TestAHostThatLimitsItsCallsIsAskedLaterBeforeKeptRowsComeBack`, and in `test/upgrade` `TestNoKeptRowComesBackOnceTheHostHasNamedALaterHeadToTheEighthRelease`.
