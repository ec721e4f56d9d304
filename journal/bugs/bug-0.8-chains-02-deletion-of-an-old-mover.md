# The deletion of an account that once moved was never told

**Found by** a model-run check, `chains`.

**How it showed.** Three quiet accounts had moved 300 days before. Consumers heard nothing of their deletion, takedown and deactivation.

**Cause.** The status was withheld, and the host confirmed it. But a check tells nothing of an inactive account that was never relayed.

**Fix.** A status from [over a week after the move](../a-doubt-ends.md) is relayed at once. One that is withheld makes its account the feed's concern, so the host's answer is told.

**Elsewhere.** A withheld status was also dropped if a sweep had listed it first, and the timer for a host that does not answer skipped an unknown account.

**Cost.** A status's time is not signed. But the host that gives it is the one that the directory names, which can send any status anyway.

**Tests.** `TestStatusesAreTheSameWhateverTheirAccountsPast`, `TestAWithheldStatusIsToldThoughOnlyTheListHasShownItsAccount` and `TestANewcomerWhoseStatusIsNotConfirmedIsHidden`. Both cases hold.
