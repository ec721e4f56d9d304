# t-ops/05: after a restore, rulings on accounts newer than the backup were never announced

**Found by** a model-run check of the fixes. An app kept their records, or after `hosts restore` went on hiding them.

**Cause.** A takedown of an account that was never looked up is not announced, since its DID may be mistyped. The restored state had looked up none of them.

**Fix.** From version 7 a ruling lists the subjects that were in that position when it was made. Any other is announced when the ruling applies again, and so its return is too.

**Test.** `TestARestoreAnnouncesTheTakedownOfAnAccountThatIsNewerThanTheBackup` (regress/restore).
