# ops/06: a restore relayed a redacted `#identity` again

**Found by** a model-run check of the operator's tools. Its account had been restored since the redaction.

**Cause.** The ruling had only the last rev, and notices have none.

**Fix.** From version 7 it also has the place of the account's last notice, and the times of the last few. Applying it again puts those back, so the notices are replays. The relay's own `#identity`, with no handle, stands in.

**Its check** found that an `#account` was swallowed too, so a deleted account came back active until its host answered. The ruling now has the status (`TestARestoreKeepsTheStatusThatARedactedNoticeGave`).

**Left.** A redaction from before version 7 has no such record.

**Test.** `TestARestoreRelaysNoRedactedHandleAgain` (regress/restore).
