# known/08: a restore leaves an app part of an account

**Found by** a model-run check of the known bugs (V14, K76).

**How it showed.** An app had 9 of 601 records after a restore. Its cursor got only an `#info`, which stock clients hide.

**Cause.** A time inside a restore's jump was treated like one inside a restart's.

**Fix.** A jump records that the state had gone back (`Jump.Back`, version 7), and a time inside it is refused with the time to go on from. For a restore under the old program, the recorded head of the last restore finds the jump. A backup with no event is covered too. A restart still gives the notice, since refusing that would refuse consumers that have missed nothing.

**Test.** `TestATimeAmongEventsThatARestoreHasLostIsRefused`.

**Cost.** A time that was read off a clock, and falls between the backup and the restore, is refused too. `--expired-cursor=continue` keeps the notice.
