# Q57: two cut links stopped the feed, though another voter could carry it

**Found by** a model-run check of the fix for [Q11](bug-Q11-reader-cut-off-from-the-stores.md). The code before it did the same.

**How it showed.** Of three nodes that read and store, one was cut off from the leader, and the other two from each other. No event was relayed, and the leader's health was `ok`.

**Cause.** The leader gave way only if too few stores were up. Two were, but no reader reached both.

**Fix.** It also gives way to a voter that hears more nodes if late links leave every reader too few stores.
That alone failed the case: the third node stayed demoted for its link to the former leader. Only a link to a store or the present leader now keeps a node demoted, and none does while every reader is stranded.

**Cost.** The feed stood for 7 s in the case, most of it the demoted node's rest. If no voter hears more, the feed stands until a link is mended, and [health says why](bug-V2-health-of-stranded-readers.md).

**Tests.** `TestALeaderGivesWayIfTheWorkersThatItHearsCannotReachEachOther` and `TestALinkToAFormerLeaderKeepsNoNodeDemoted` (plan). The second was added because the first passed without the rule for a former leader.
