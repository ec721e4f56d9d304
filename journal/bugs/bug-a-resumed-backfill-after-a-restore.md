# A backfill that resumed across a restore lacked an account

A model-run soak found it, and ee316e5b has it too.

1. A backup is taken. An account is then taken down and restored, so its records come again behind a `sync`, and its old rows are dead.
2. An app's backfill gets none of those rows, and stops at a row from before the backup.
3. The backup is restored. The app's cursor is accepted, and the old rows, which live again, lie behind it.

The app had 1 of the account's 5 records, with no `sync` and no `lacking`.

**Cause.** The restored state repeats the end of the takedown as a change from `desynchronized` to active. Both are active, so no debt began, as one does at any other return.

**Fix.** From version 8 on, that announcement owes the account's records. `TestABackfillThatResumesAcrossARestoreGetsAnAccountWhoseTakedownWasLifted` failed without it.

**Not tried:** the same staging with other causes of an entry in the lost history, such as a pause or a gap at the host. Hosts replay those events to the restored relay, so the entry should come again.
