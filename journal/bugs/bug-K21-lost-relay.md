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

## What no fix can reach

A node acts on its disk, its flags, its clock and the answers that it gets. Each row has two histories in which all four are the same.

| It must not go on | It must go on | Why they look alike |
|---|---|---|
| An image of an only voter starts, cut off from the cluster that has since grown from it | The same node after a power cut, with no cluster | The disk and `--join` are from before any other member, and none can call it |
| Most former voters start on disks of one moment, cut off from the present ones | Those voters after a power cut | They answer each other alike |
| A lost relay starts after a restore elsewhere, with no bucket | The same relay, never restored | A restore changes nothing that it can read |
| A relay runs on behind a partition while it is restored elsewhere | It runs on through an outage of its bucket, or beside a trial restore | Silence, or a rival in the bucket, of which health warns |

The directory and the hosts keep nothing for a relay, so they are no witnesses. Nor is the length of the stop, since a power cut can last as long. A rule that waits on the left also waits on the right, where no operator may be needed. Only a witness that is required, such as a bucket for every relay and a lease in it for every event, would part them, and then its outage would stop the feed.

[K31](bug-K7-former-voters.md#k31) and [S10](bug-S10-restart-beside-a-dead-voter.md) are such pairs too. There the node knows of a peer that is silent, so it takes the safe error and waits.
