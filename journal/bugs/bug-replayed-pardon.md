# A restore called a deleted account active

**Found by** a model-run check of the rulings' fixes.

**How it showed.** After a backup, an account was taken down, restored, and deleted at its host. The backup was restored while the host was away. The feed's last word was `#account active`.

**Cause.** `PardonAgain` announced the backup's status before the host had answered. So did a reversal by name, applied to a backup from during the takedown.

**Fix.** Both leave the status unknown, as `hosts restore` does, and what the host answers is told. Until then the sync API shows `desynchronized` in the first case, and `takendown` in the second. `accounts restore` ends that wait.

**Cost.** If the host never answers, a consumer that heard only of the takedown is not told of its end. The relay cannot tell that from a lost deletion.

**Test.** `TestAReplayedPardonIsToldOnlyOnceTheHostHasAnswered` (regress/restore) failed in all four forms. `TestARestoreRepeatsNoTakedownThatWasLifted` demanded `active` from a banned host. It now forbids that, and demands it once the ban is lifted.
