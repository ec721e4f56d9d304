# V2: health was `ok` while no reader reached enough stores

**Found by** the model-run checks behind [Q11](bug-Q11-reader-cut-off-from-the-stores.md) and [Q57](bug-Q57-two-cut-links.md), whose fixes left it.

**How it showed.** The only reader was cut off from one of two stores. No event was relayed, and every node said `ok`.

**Cause.** Health counted the stores that are up. A reader is demoted only if another can do its work.

**Fix.** A reader times its next batch's wait for the stores. After 5 s, if it still has its hosts, its health is 503, the other nodes warn, and `explain` says so of its hosts.
The others stay at 200 since they can serve, as when too few stores are up: a load balancer would otherwise end every replay.

**Option left.** The leader's judge has a verdict that all readers are stranded. But that compares probes, so it misses a cluster whose links are mostly late, and a store that answers probes and takes nothing.

**Cost.** Such a reader's edge leaves the load balancer.

**Test.** `TestHealthSaysThatNoReaderReachesEnoughStores` (regress/leader).
