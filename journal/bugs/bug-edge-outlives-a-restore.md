# An edge outlived a restore unnoticed, or carried its consumers over it

**Found by** CI, and by a model-run check of the core.

**How it showed.**

1. `TestAnEdgeThatOutlivesTheLostEventsStops` failed now and then: the edge went on with lost events in its memory. On busy cores that was 15 of 131 runs. On virtual time it was none of 60.
2. Edges were paused through a restore. When they woke, up to two of four consumers got the first seq after the jump on their open connections, with no error, so revs went back. 1879d136 has this too.

**Causes.**

1. A node compared the jump with the head of its last heartbeat, and with its live feed. A replay can be ahead of both. Up to version 6 the old disk's term gave it away, but since the fix of raft/03 that term is drawn at random, and is higher half of the time.
2. The check stopped the process from the side, while the feed went on.

**Fix.** The client keeps the furthest bounds that any reply has shown it, and compares each reply with them before its caller gets it. The live feed and replays take nothing more once it has outlived a log. A parent edge names its newest jump with each update, and a child that has not been shown that jump asks the leader first.

**Elsewhere.** Lists of segments and of kept files show bounds too, and count alike.

**Tests.** `TestAClientHasOutlivedAHeadThatAnyReplyShowedIt`, `TestAnEdgeJoinsNoRestoredLogToTheLostEvents` and `TestAChildJoinsNoRestoredParentsEventsToTheLostOnes` each fail without their part. The first case then passed 150 of 150 runs, unchanged.

**Cost.** A lock for each reply, and at most one call of each child after a jump.
