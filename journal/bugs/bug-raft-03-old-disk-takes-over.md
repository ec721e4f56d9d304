# raft/03: the first node's old disk took over a running cluster

**Found by** a model-run check of the consensus.

**How it showed.** A cluster began as one node with itself in `--join`, and two more were added with the same flag. The first returned with a disk from before that, and led at once. The others exited, and then followed it. 760 of 2,600 delivered events were gone, with health `ok`.

**Cause.** An only voter asks just its `--join` addresses, so it cannot tell such a disk from a current one, and its log forks. The fork kept its group, and nothing else told two logs apart. Raft and the heartbeats went by the higher term.

**Fix.** `consensus/core/forks.go` has the rule.

- Each message between sequencers names the last entry that its sender has committed, and that of its membership. Raft gets none that contradicts the receiver's log, and recovery counts no such answer. Whichever side can tell says so to the other.
- A membership lists the entries of the 32 before it, so that this works across trimmed logs.
- An only voter stops leading when it learns of committed voters that its log lacks. Once a quorum of those, or all but itself, have answered, it sets its log and state aside, exits, and comes back empty. One answer is not enough: that may be a lost node which has turned up.
- A spare sets its log aside when its voters lead another. One voter among several never does. It waits, and says why.
- Heartbeats name the voters that the node's folder last followed. A leader that knows nothing of them refuses the node, so stores and edges do not follow the fork, and any of them can stop it.
- An only voter with a cluster port listens for a second before it leads. The others call it within that time, so that there is mostly no fork at all.

**Not chosen.** The state's history id is drawn only with the jump, and a fork has committed entries before that. A new group at each start would have needed a gate, and a list of former groups.

The new fields need no gate. Messages and memberships are decoded leniently, and the sixth release drops the list when it changes the voters, which only shortens it.

**Elsewhere.** A node that had followed the fork would have ignored the true leader's lower term, or kept the fork's events in memory. It now exits, as it does when the sequencers go back.

**A hole in the first form,** which a model-run check found. The first node had been removed, so the true log had an only voter too. Each lacked the other's membership, and both set their states aside. Now a membership shows nothing if it lacks this node and has a voter that this log has retired, and no log is given up for an only voter's. `TestARemovedNodesOldDiskDoesNotStopAnOnlyVoter` has it. At first that meant only a removal, and the same check stopped the sound voter with a drained node. A drain, or the loss of the role, now counts too.

**And a second.** A voter whose `sequencer/` had been deleted, as the manual says, still named the fork's voters in its heartbeats, and was refused for good. An empty log now clears them. `TestAnOperatorChoosesBetweenTwoSidesThatEachHaveVoters` has it.

**What is left.** Until it hears from any member, the old disk leads a second feed, since it looks like a power cut. Its consumers then get `FutureCursor`. If it gains voters of its own meanwhile, neither side yields, and an operator must choose. If it has taken the bucket's lease, the next cold start waits for an operator. Beside a cluster with only one voter it waits for an operator too. In an upgrade, the bug remains if the old disk starts under the sixth release: a model-run check saw both new voters exit.

**Cost.** An only voter with `--cluster-listen` starts a second later. Each message has up to 45 more bytes, and each heartbeat the list of voters.

**Tests.** `regress/leader/forks_test.go`: `TestTheFirstNodesOldDiskCatchesUp`, and three with a fork, behind a partition, after a power cut and beside an edge alone.
