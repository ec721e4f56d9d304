# A backfill during a redaction passed over the account's deletes (t-record/04)

**Found by** a model-run record of clients.

**How it showed.** A client planned a backfill from its cursor, and an account was then redacted. The blocks had neither its delete nor its takedown, which lay beyond the plan's tip. The client kept the deleted record.

**Cause.** A redaction took the rows out, where the feed puts a takedown in each event's place.

**Fix.** A redacted delete or sync becomes a takedown at the same seq, both when it is served and when its file is erased. Refusing the plan was not chosen: each redaction would have ended every download.

**Elsewhere.** Creates and updates are left out, as for any account that becomes inactive during a download. A client whose `kinds` lack `account` hears of no takedown, here or live.

**Test.** `TestARedactionHidesNoDeleteFromABackfillThatIsUnderWay` was the expected failure. It now demands the true copy, during the erasure and after it.

**Cost.** One small row stays for each delete of a redacted account.

**What its check found.** A digest that was made during the erasure lacked those takedowns. That was found by reading, and is mended with no test of its own.
