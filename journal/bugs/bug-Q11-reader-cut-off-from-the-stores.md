# Q11: a node that reached the voters but no other store kept its hosts

**Found by** a model-run check of the core, with voters on machines of their own.

**How it showed.** One of three nodes that read and store was cut off from the other two. None of its hosts was relayed while that lasted. It looked idle, so it was given more, and every node's health was `ok`.

**Cause.** A node was blamed only if half of its probed links were late, or the one to the leader. From six nodes on, its links to the stores can be fewer than half, or not probed at all.

**Fix.** A node that reads hosts also probes up to four stores. It is demoted if late links leave it too few, while another reader has enough. That takes its hosts and consumers but not its store, and may befall most nodes: with one store of three full and the link between the others cut, only the full one can write to two.

The test then showed a second fault. A demoted node was meant to stay so while any link is late, but only the delay to the leader was charged. So it came back after each rest, and stalled its hosts again.

**Cost.** Up to four more probes from each reader, ten times a second. A demoted node with a late link to a store or the leader stays demoted until that is mended.

**Tests.** `TestAReaderThatReachesTooFewStoresIsDemoted` (plan), and `TestHostsLeaveANodeThatCannotReachTheStores` (regress/leader).
