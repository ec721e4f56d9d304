# What a lost kept file needs

A model-run review counted five answers to it, and asked for the fewest that keep the promises. Since [kept files have all their copies](kept-records-budget.md), a cluster needs any of them only when it has lost every copy. A lone node and a bucket have one copy, so there one damaged file is enough.

| Answer | Verdict |
|---|---|
| Drop everything | Gone. Only logs from before version 7 have the command |
| Write it again from the window | Stays. It is 17 lines, and without it the recent records of a host that fails would be given up while the relay has them |
| Write it again from a stand-in | Stays, as the same answer from another source. Old disks and older backups name files that are gone |
| Leave a hole, and fetch its accounts | Stays, after the trial below |
| Import again | Stays. Expired events and widenings need the same code. It had two ways in, and now has one |

## Without holes

With every file taken as untraced, about 200 lines could go. Six tests of lost files then failed:

- One damaged object fetched every account again, where it had fetched its own. For the whole network that is days of 503, and room for all records twice.
- Any paused account, in whichever file, held every backfill at 503 until an operator gave the file up.
- Every old cursor ended with `CursorTooOld`.

By reading, the rule below would also cover every account at a failing host that has written since the file's time, and not only where nothing says whose rows the file had. The relay could then have known better, so the rule would be a loss of data and no longer a proof.

## An unproved silence

Two histories: in the lost file an account deleted a kept record, or another account did. The events have expired, no digest spans the file, and the account has written since and has records that are not kept. The files that remain are the same, and its signed root says nothing without the records that were never kept. Whatever serves the record in the second history serves a deleted one in the first.

So its older records are withheld, and it counts in `lacking`, until its host gives an export. A model-run check tried to refute the pair. It stands for a host that serves no part of the repository. Where only exports fail, `getRecord` could prove the rows at one call for each, which was not built.

`TestAGapCostsNoAccountThatWritesBeforeItIsFound` was the expected failure. `TestAnAccountThatMayHaveWrittenInALostFileLacksItsOlderRecords` runs both histories, and demands no deleted record, the count, and every record after the export.

## A return in a gap

Its pair was that the account came back with its records, or with fewer. The same check refuted it, since the state tells them apart: a return with fewer records moves the head, or leaves a debt.

The cause was not the host's silence about its head, as the earlier entry had it. The import carried the rows as paused ones, which only an entry could show again, and no entry is sent while a host's stream is down. A debt now says whether the log has had all the records of the head, and the import then carries the rows as live ones. `TestAReturnInALostFileCostsNothingAtAHostThatIsDown` is a plain test. `TestAReturnWithFewerRecordsInALostFileBringsNoneBack` served a deleted record when every debt was taken so.

If the entry's `sync` survives and only its rows are lost, the older rows are spare ones, and the account counts in `lacking` as under the rule above. That was read, and not run.

## A flaky test

`TestAStandInThatLacksItsDeathsBringsBackNoRecordThatAGapMayHaveDeleted` got 503 in 3 of 30 runs of ee316e5b. In the failing runs that were traced, the missing file had one row, a death. A purge leaves nothing of such a file, so no stand-in has it, and the relay rightly waits for an operator. The test now gives `skip-lost` where the state's files are gone, and demands the same records.
