# N02: a survey took silence for the end

**Found by** a model-run check of the fix for [N51](bug-N51-from-now-by-no-clock.md), which caused it.

**How it showed.** An imported host's first connection stalled for 12 s, and the commits of that time counted as old. After `drop-backlog`, a host that paused in its replay, or was slow to begin it, had its flood relayed.

**Cause.** 5 s of silence on both connections counted as proof, and so did a replay that brought nothing at all.

**Fix.** After an import the survey ends at the first event that is dated after the connection, since ending early does no harm there. After `drop-backlog` a replay has 30 s to begin. Taking no cursor from an empty replay failed: see [N07](bug-N07-slow-clock-again.md).
Silence counts after 15 s, as it does elsewhere.

**Cost.** A large import finds its quiet hosts' cursors at about 17 a second for each node.

## The second fix

A pause of over 15 s still put the cursor in the wrong place, and after a cut connection 2 s was enough. The release before had relayed no dropped backlog at all.

Silence no longer ends a dropped backlog. After 15 s the survey asks for the seq after its last, and takes a cursor if the host answers `FutureCursor`.
Otherwise the position keeps its moment, which [N07](bug-N07-slow-clock-again.md)'s fix has made safe. The one exception is a host that gives no such answer and whose old events
are dated after the moment, or not at all: silence is then all that there is to go by.

**Rejected.** A longer patience only moves the limit. Never taking a cursor leaves a wrong clock to decide after every restart.

**Cost.** A host that knows no `FutureCursor` has no cursor until its first event, and is surveyed on each connection, from its oldest event after a restart.

**What remains.** Two faults together: a fast clock and a cut within the survey relay as much of the backlog as that clock is fast. So do a fast clock, a pause and no `FutureCursor`.
A host that takes one subscription at a time, and is cut, still has a lull of 2 s end its backlog.

**Tests.** `TestAnImportedHostLosesNothingInAStall`, `TestAPauseInAReplayRelaysNoDroppedBacklog`, `TestASurveyAfterADroppedBacklog`.
