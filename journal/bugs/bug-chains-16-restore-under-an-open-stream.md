# chains/16 (V17): a directory that was restored under an open stream let a wrong host through

**Found by** a model-run check of commit chains.

**How it showed.** A directory lost its last operations and gave their seqs out again. A move under such a seq was missed for up to 2 s. If the relay crashed meanwhile, a lost move stayed in force.

**Cause.** The stream went on at the next seq. That opened the fence, and stored a cursor beyond the loss.

**Fix.** That of [known/05](bug-known-05-slow-date-header.md): only polls are read. Each begins with the operation at our place, so nothing beyond a loss is emitted or stored before the loss is seen.

**Cost.** As there.

**Tests.** `TestARestoreUnderAnOpenStreamIsSeenBeforeTheNextRoundTripEnds` fails without the fix. `TestFeedThatGoesBackUnderAnOpenStreamIsReadAgain` demanded that the operation beyond the loss be emitted, and now forbids it. It and `TestALostOperationIsMissedHoweverOftenTheLeadMoves` wait for a poll to bring the operation that is then lost.
