# K21: a lost relay led a second feed beside the restored one

**Found by** a model-run check of the manual's caveats. [L5](bug-L5-unknown-files.md) fixed it for a node that reaches one of the restored relay.

**How it showed.** A relay was restored on other machines. The lost nodes were then started, and both relays served a feed.

**Cause.** Their folders were the same as after a power cut, and they knew no address of the new relay.

**Fix.** Before it starts its sequencer, a store reads [the lease](bug-K3-lease.md). If that names a later jump than the node has seen, and no peer is current, it asks: it marks the lease, and a history that runs takes the mark away. After an answer the node waits for the operator, and says why (`node/lease.go`).

- To wait without asking would have stopped every start on a snapshot of a whole folder.
- To go on when the answers end would hand the feed to the lost node at the restored one's next reboot.
- A node that has run beside a rival notes that one's jump as seen. Otherwise a stray copy would stop the original at its next restart.
- A peer of an earlier release counts as current, or the second node of a rolling upgrade could wait for its own cluster.
- The node goes on asking while it waits, so the other relay warns and deletes nothing. The one that waits may be the original. A member [stops asking](bug-G38-member-that-asks.md).

**Left open.** With no bucket, a bucket that is down, or a restored relay that is stopped, nothing tells the lost node from one that was only switched off, and that must start by itself. No fix is possible. The case `K21` has no bucket, and still shows.

**Cost.** Two GETs at each start, for at most 2 s. A start on a snapshot from before the last jump waits 16 s. If a copy is started while its original is stopped, the original then waits for `cluster skip-recovery`, or for a restart once the copy has been stopped.

**What failed.** At first a node noted its own jump only after it had written the lease. One that was killed in between took its own claim for a later history, and waited 16 s.

**Tests.** `TestALostRelayThatSharesOnlyTheBucketLeadsNoFeed` fails without the fix. `TestASnapshotOfAWholeFolderGoesOnWhenTheLaterHistoryIsOver`. `TestALostLoneNodeThatTurnsUpAfterARestoreLeadsNoFeed` is expected to fail.

**Since.** [Recorded identities](../recorded-succession.md) replaced this, and say what is left.
