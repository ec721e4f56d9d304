# Parked commits were dropped when their account moved (V8)

**Found by** a model-run check of the known bugs.

**How it showed.** A stream left out one commit and brought six. The account moved 5 s later, and one `#sync` stood in for all.

**Cause.** A move emptied the parking place, though those commits had passed the fence before it.

**Fix.** From version 7 on a parked commit records that it passed the fence with no dispute. Such commits go out, behind the gap's `#sync`, before the change and its `#identity`.

**Elsewhere.** A new key and a tombstone dropped them too.

**Tests.** `TestCommitsBehindAGapGoOutBeforeWhatWouldStrandThem`.

**Cost.** A consumer that looks the key up afresh for each commit can refuse them, as it can any commit from just before a new key.
