# A backfill that resumed across a restore lacked an account

A model-run soak found it, and ee316e5b has it too.

1. A backup is taken. An account is then taken down and restored, so its records come again behind a `sync`, and its old rows are dead.
2. An app's backfill gets none of those rows, and stops at a row from before the backup.
3. The backup is restored. The app's cursor is accepted, and the old rows, which live again, lie behind it.

The app had 1 of the account's 5 records, with no `sync` and no `lacking`.

**Cause.** The restored state repeats the end of the takedown as a change from `desynchronized` to active. Both are active, so no debt began, as one does at any other return.

**First fix.** From version 8 on, that announcement owes the account's records. `TestAReplayFromBeforeARestoreBringsAnAccountWhoseTakedownWasLifted` covers it.

A second check tried the other causes of an entry in the lost history. A pause, a `#sync`, a gap and a dropped backlog end whole, since the host replays them. A pause that the host no longer replays does not: the app had 3 of 7 records. The fix also needs a backup of version 8.

## The whole kind

A cursor is only a time, and does not say as of when rows were left out. A block leaves out an inactive account's rows even if the pause is after its plan's tip. So a copy that was begun before a restore can lack them in four ways, of which only the first was known:

| The app goes on with | It now gets |
|---|---|
| A plan after a row from before the backup | `CursorTooOld` |
| The other blocks of a plan from before the backup | `CursorTooOld` |
| The next page of `listReposByCollection` | The listing from its start. Its cursor names the restore |
| The live feed, from such a plan's tip | An `#info` named `Restored`, at which `backfill --follow` asks for a plan, and so ends with the error. P1 promises that replay, so it is not refused |

The later pages of a new plan have old cursors too. They are told apart by `beforeSeq`, which is then a tip from after the restore. Where no event has followed the restore, the tip is raised to its time.

**A model-run check** broke that tip. With a clock that was 4 to 50 s fast at the restore and then put right, later events were dated below it, and a new app lacked 1 to 8 of 11 records. From version 8 the state dates every later event after the restore, and the refusals begin with that version too. If a quiet relay also reboots before its first event, `backfill --follow` asks for a plan each second until one comes, by reading.

| Option | Why not |
|---|---|
| Owe the records of every account whose host does not replay the lost span | After a day that is every account, through the log |
| End no page before the restore, and refuse every old cursor | One page would have all the names of a network |
| End pages only at seqs that a hash of the tip marks | It would also catch an app that puts a newer tip beside an old cursor. But no app could resume within a page any more |
| Refuse for one retention only | Cursors outlast the window |

**Cost.** An app whose cursor is from before the backup begins again, even if its copy was whole. `TestARestoreFromBeforeAPurgeNeedsNoImport` and `TestABackupAndTheBucketBringKeptRecordsBackWithNoExport` demanded that such a cursor goes on, and now demand the error. Until the collections are next imported, a first backfill that is cut among rows from before the restore resumes only with its tip as `beforeSeq`, which `driftwood backfill --cursor` does not send. A snapshot whose `beforeSeq` is before the restore is refused.

**Limit.** An app that resumes with a `beforeSeq` of its own choice, after the restore and not in the future, looks like a later page.

The tests are in `test/regress/backfill/restored_test.go`.
