# N01: a rate-limited directory made the relay drop valid commits

**Found by** a model-run check of the fix for [S2](bug-S2-repair-waits.md), which caused it.

**How it showed.** A directory answered ten lookups a second, and 429 to the rest. Of a new host's 3,500 first commits, 507 were refused. An outage with ragged ends did the same.

**Cause.** An account was given up on if it got no answer for 2 minutes while others did. That is true of every account that waits its turn.

**Fix.** That rule is undone: a host that waits is better than commits that are lost. Counting only while no other failing account recovers was considered. It still takes an
outage of lookups for one account's fault, since the change feed answers for new accounts meanwhile.

**Tests.** `TestNoEventIsRefusedBecauseTheDirectoryAnswersOnlyOthers`. `TestAccountsThatNeverGetAnAnswerDoNotStopTheirHost` shows what is open again.
