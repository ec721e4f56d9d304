# raft/02: a zone was called survivable though the other two did not reach each other

**Found by** a model-run check of the consensus.

**How it showed.** Two zones each reached the leader's, but not each other. The status said yes for all three, and the loss of the leader's stopped the feed.

**Cause.** The survey counted the nodes that would be left, and ignored their links.

**Fix.** Some voter that is left must reach enough voters, stores, edges and a reader of hosts, and that reader enough stores (`plan/survival.go`). A link counts as dead when a probe has waited a second. The risk names up to three. In a cluster of over five, voters did not all probe each other, and now do.

**Cost.** Up to four more probes on each voter.

**Test.** `TestAZoneIsNeededWhileTheOthersDoNotReachEachOther` (regress/leader).
