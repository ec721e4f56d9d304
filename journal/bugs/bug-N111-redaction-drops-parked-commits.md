# N111 and N112: a redaction dropped other accounts' parked commits, and frequent ones never ended

**Found by** model-run checks of the leads, on afaf386. N112 is also the first part of N39.

**How it showed.** Redacting one account cost a deactivated one on another host four of its five commits. With a redaction every 20 s and any commit parked, no erasure ended.

**Cause.** An erasure needs every older extent gone, and parked commits keep theirs. So those were given up 30 s after the newest redaction, and each redaction began that time anew.

**Fix.** The leader copies the parked commits out of such extents into one of its own, and one command points their rows there. Nothing is given up for a redaction any more, so there is no grace to begin anew. The new extent is issued before the commits are listed, so a redaction that comes between covers it.

**What was not used.** Waiting for the commits loses nothing, but some commit is always parked on a real network, so every erasure would take an hour. Keeping their bytes in the state would put events where no erasure reaches.

**Cost.** Version 5. Each pass of an erasure copies all commits that are parked in older extents, at most 2,048 a second. If that fails, as for lack of room, it waits for them for up to an hour. The status shows a read or write that fails.

**Test.** `TestAnErasureMovesAnothersParkedCommitsOutOfItsWay` (test/regress/stores).
