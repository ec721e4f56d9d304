# t-core/04: a wrong clock made a warm restart cold

**Found by** a model-run check of the core.

**How it showed.** A lone node whose clock was 11 minutes slow was killed and started at once. It waited for a silent bucket, and then jumped. The reverse held too: after a stop as long as the clock was slow, it started warm.

**Cause.** The length of the stop was the machine's clock less the last proved time.

**Fix.** `node.json` has the error that the clock last had, and the start allows for it. It is written only when that has changed by more than clocks may differ. To prove the time first would have made each warm start wait for the directory, and a field in the memo would have made the memo unreadable to 0.8.

**Cost.** None while the clock is right. A clock that is set by over 10 minutes during a stop still makes that start cold.

**Test.** `TestAWrongClockDoesNotDecideWhetherAStopWasShort` (regress/leader), with errors of 11 minutes to a day.
