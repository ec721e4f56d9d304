# B2: health said "archiving fails" on a relay with no bucket

**Found by** a model-run check of the operator's tools.

**How it showed.** After 30 s without a leader, the stores logged and reported that archiving, rewriting and erasing fail.

**Cause.** A failure to ask the leader for a task was passed on as the failure of a task.

**Fix.** Only a task that was given can fail.

**Cost.** None. **Test.** `TestAnAskThatFailsIsNotReportedAsWorkThatFails` (store/rewrite) fails without the fix.
