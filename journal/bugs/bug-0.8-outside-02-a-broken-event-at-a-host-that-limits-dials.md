# One broken event cut off a host that limits its dials (outside/02)

**Found by** a model-run check, `outside`.

**How it showed.** A host cut every replay at one event, and allowed five dials and then one a minute. After 15 minutes none of another account's 90 commits had come.

**Cause.** The detour around such an event needs about 18 dials. The fourth dial that failed ended it, so it began again for ever.

**Fix.** A 429 ends no detour, and no narrowed overlap. Other failures still do, since they may be due to the cursor. A scan from cursor 0 still gives up at 429s too: a host may refuse only that dial, and its stream would then never be read.

**Cost.** None. The detour still takes its 18 dials, so about 20 minutes at such a host. Fewer confirmations would skip a valid event more often at a host that cuts at random, and were not tried.

**Test.** `TestABrokenEventIsPassedAtAHostThatLimitsDials` has the real limit of one dial a minute. Without the fix, none of 30 commits came in half an hour.

**Cases.** It holds.
