# N02: a survey took silence for the end

**Found by** a model-run check of the fix for [N51](bug-N51-from-now-by-no-clock.md), which caused it.

**How it showed.** An imported host's first connection stalled for 12 s, and the commits of that time counted as old. After `drop-backlog`, a host that paused in its replay, or was slow to begin it, had its flood relayed.

**Cause.** 5 s of silence on both connections counted as proof, and so did a replay that brought nothing at all.

**Fix.** After an import the survey ends at the first event that is dated after the connection, since ending early does no harm there. After `drop-backlog` a replay has 30 s to begin. Taking no cursor from an empty replay failed: see [N07](bug-N07-slow-clock-again.md).
Silence counts after 15 s, as it does elsewhere.

**Cost.** A large import finds its quiet hosts' cursors at about 17 a second for each node.

**What remains.** After `drop-backlog` no clock can be trusted, so a pause or a stall of over 15 s still puts the cursor in the wrong place.

**Test.** `TestAnImportedHostLosesNothingInAStall`.
