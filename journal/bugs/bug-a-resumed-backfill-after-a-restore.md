# A backfill that resumed across a restore lacked an account

A model-run soak found it, and ee316e5b has it too.

1. A backup is taken. An account is then taken down and restored, so its records come again behind a `sync`, and its old rows are dead.
2. An app's backfill gets none of those rows, and stops at a row from before the backup.
3. The backup is restored. The app's cursor is accepted, and the old rows, which live again, lie behind it.

The app had 1 of the account's 5 records, with no `sync` and no `lacking`.

**Cause.** The restored state repeats the end of the takedown as a change from `desynchronized` to active. Both are active, so no debt began, as one does at any other return.

**Fix.** From version 8 on, that announcement owes the account's records. `TestABackfillThatResumesAcrossARestoreGetsAnAccountWhoseTakedownWasLifted` failed without it.

**Left.** A second check tried the other causes of an entry in the lost history. A pause, a `#sync`, a gap and a dropped backlog end whole, since the host replays them. A pause that the host no longer replays does not: the app had 3 of 7 records. The fix also needs a backup of version 8.

The cause of the whole kind is that a cursor is only a time, and does not say as of when its plan left out dead rows. To refuse every cursor from before a restore would close it, at the price of a whole backfill for each app that is not at the head. To carry the plan's tip in the request would close it only for the project's own client. Neither is built.
