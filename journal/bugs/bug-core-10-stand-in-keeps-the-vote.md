# core/10: a stand-in kept the vote, and health said that the next voter might be restarted

**Found by** a model-run check of the core.

**How it showed.** A voter started with its disk unmounted, and so replaced itself. Started again on its real folder it had no vote, but was `ok`. The next node's restart stopped the feed.

**Cause.** Only a new folder took over from the node at its address.

**Fix.** A spare that runs at the address of a voter which is down takes that seat at once, and is unfit until then (`Node.InheritsSeatOf`). That needs no knowledge of whose folder is whose, since a seat can go back. A stand-in's copies are given up only if it is recorded as the successor of the node that has returned (`Node.StoodInFor`). Both are proposals of the leader, so they need no gate.

**What is left.** After two different stand-ins, the second stays a member that is down, with no vote, until it is removed.

**Cost.** None.

**Test.** `TestAFolderTakesItsPlaceBackFromItsStandIn` (regress/leader).
