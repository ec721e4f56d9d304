# A restore repeated takedowns that had been lifted

**Found by** a model-run check of the core. An account was active in the backup and at the end. After the restore it stayed `takendown`, or had none of its 10 kept records, for as long as its host was offline.

**Cause.** A ruling was skipped only for a reversal that the state had already. One that came in the same recovery was applied after it, and then waited for the host's word and export, which the lost history had had.

**Fix.** The leader names the accounts that a later ruling of the same offer restores (`model.NoteLifted`). To offer the reversals first needs no new field, but a leader that died in between would ask only for what follows them.

**Its check** found that a consumer who had heard only of the takedown never heard of the pardon. The account is now announced as active again, and its host is asked. It also saw an account come back that its host had deleted meanwhile, while that host could not be read. A restore loses every later status of such a host.

**Test.** `TestARestoreRepeatsNoTakedownThatWasLifted` (regress/restore).
