# N63e: no `progress` while a consumer waited inside a jump

**Found by** a model-run check of [W5](bug-W5-update-while-waiting.md)'s fix.

**How it showed.** After a restart of an idle relay, a quiet shard that had passed over events was not told so in 35 s.

**Cause.** The cache waited for an event to follow the jump, so the consumer never came round to its progress.

**Fix.** The cache answers that there is none yet, after a second.

**Test.** `TestAConsumerInsideAJumpIsToldItsProgress` (role/edge), which fails without the fix.
