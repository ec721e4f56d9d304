# A3: a head in the future held up a lost status

**Found by** a model-run reading of repair's waits.

**How it showed.** At a busy host, the check of a lost reactivation never ended if the account's head had a rev of next year.

**Cause.** It waited for the stream to bring a commit that was made after that rev.

**Fix.** A rev that is too far ahead to be relayed is not waited for.

**Tests.** `TestAHeadInTheFutureHoldsUpNoStatus`.
