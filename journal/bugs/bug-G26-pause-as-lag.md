# G26: a pause of the relay still became its hosts' lag

**Found by** a model-run check of the fix for [Q211](bug-Q211-two-more-waits.md).

**How it showed.** After a pause of 150 s, repairs at about half of the quiet hosts took 180 s, not 30.

**Cause.** If the process noticed its pause before a reader woke, that reader had waited a few milliseconds. This is enough to call a stream steady, so the commit's age became the host's lag.

**Fix.** A long wait that ends within 5 s of a pause counts as none.

**Cost.** None. A host whose first event is read later than that still has slower repairs until its next commit.

**Test.** `TestAPauseOfTheProcessIsNoWaitForAHost`.
