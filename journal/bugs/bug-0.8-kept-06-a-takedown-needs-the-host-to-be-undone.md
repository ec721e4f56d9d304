# kept/06: a takedown could not be undone once the host was gone

**Found by** a model-run check, `kept`.

**How it showed.** An account whose host was offline was taken down and restored. Five minutes later a backfill had 0 of its 21 posts, which were all in the files.

**Cause.** Four things each needed the host.

- The sender started no job while the stream was down.
- A piece was charged to the host's reader, which a host that is offline does not have. One that is banned or removed has no node at all.
- A host that named no head counted only if the account had no mark, and the reversal itself marks it.
- No recall ended a debt, so lookups stayed at 503.

**Fix.** One rule: the kept rows go out unless the relay has seen a commit that the feed lacks, or the host names a later head. A mark, and a host that has gone back, no longer count against them. Redacted rows are never read.

- After 5 s without a stream, a host's debtors are recalled, and the host is asked nothing. The first ingest node does that for hosts that no node reads.
- Rows that make up the signed tree end the debt, from version 9 on. For a quiet account that is the tree which its import verified. The debt stays if apps may have missed a delete, since only a `sync` tells them of that, and the relay does not keep the signed commit that one needs.
- An entry that broke off is a cause to recall too. That was a lead of the same check: its opening had made the rows spare, and nothing asked for them.

**What failed.** To ignore every mark. A host that named a later head and then fell silent had a deleted record sent, in `TestAReturnWithFewerRecordsInALostFileBringsNoneBack`. The sender now has such an account marked for that very cause, which still counts. That proved [too weak](bug-0.8-x-records-01-02-a-later-commit-is-forgotten.md).

To end the debt also lost the note that the account had returned. If the budget left the recalled rows out, nothing recalled them again. They now count as spared (`TestRowsThatAreRecalledAtTheBudgetAreRecalledAgainOnceThereIsRoom`).

**Cost.** The leader is asked for an offline host's debtors every 30 s. A recall's pieces count against no host's share while that has no reader.

**Left.** With a list in `--keep-records`, an account that has other collections has no proof. Its rows reach apps and backfills, but it counts in `lacking`, and lookups get 503, until its host gives an export. After an entry that broke off, it gets none back, since a spare row may have been deleted in a gap. That is **broken entry**. A fix needs the state to remember each gap until an entry has ended, across pauses, and older data has no such record. It was not built.

**Tests.** `TestATakedownIsUndoneWithNoHelpFromTheHost` has two accounts of 420 records, at a host that is offline, banned or removed. `TestKeptRowsMakeUpForAnEntryThatBreaksOff` had 1 of 62 before. `TestNoKeptRowComesBackAfterADroppedCommitOrARedaction` guards the rule's limits. `TestAnEntryThatBreaksOffCostsNoRecordThatTheHostHasLost` needs its rows to stay spare, so its gap now has one more record. `TestKeptRecordsComeBackAfterAPauseAtAHostWithoutExports` demanded that the debt stays, and now does so only for a list.
