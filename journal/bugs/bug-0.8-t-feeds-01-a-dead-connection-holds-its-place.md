# t-feeds/01: a consumer whose link breaks is locked out of its plan for ten minutes

**Found by** a model-run check of the feeds (`t-feeds`).

**How it showed.** With `--connections 1`, the only consumer got 429 for 10 min 10 s after its packets were dropped.

**Cause.** A socket stays open that long so that a slow reader gets its error, and it counted until it closed.

**Fix.** A connection *lapses* if its stream is over, its write has waited 30 s, or the kernel has retried twice and heard nothing for 3 s. It then counts on no node, and is closed once its payer needs the place at its own node (`access/connections.go`). So an address cannot pile such sockets up, and a link that returns loses nothing. The same holds for `--max-per-address`.

**Not taken.** `TCP_USER_TIMEOUT` would also cut a slow reader before its error.

**Cost.** One call to the kernel every 2 s for each connection of a payer that has no place left. Behind a proxy, a dead peer lapses only once the buffers have been full for 30 s, or when the proxy closes it.

**Tests.** `TestConsumersWhoseLinkBrokeGetTheirPlacesBack` is the check's case with ten connections on three nodes, and a socket filter in place of nft. `TestAConnectionThatIsOverOrFullGivesWayToANewOne`.

The first also ran with 100 connections.
