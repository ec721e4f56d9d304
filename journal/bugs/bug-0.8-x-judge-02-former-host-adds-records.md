# x-judge/02: a former host could add a record with the key that was left behind

**Found by** a model-run check of fixes, in `x-judge`.

**How it showed.** Version 2 of `/subscribe` sent a record from an export that a former host had signed with the account's old key. No release had this.

**Cause.** `signedFormerly` asked the job's host for the head, and did not check that it was still the account's host.

**Fix.** Only the present host can vouch for an export under a former key.

**Test.** `TestAFormerHostAddsNoRecordWithTheKeyThatWasLeftBehind`.
