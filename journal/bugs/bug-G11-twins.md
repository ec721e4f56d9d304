# G11: two nodes on copies of one folder gave seqs twice

**Found by** a model-run check of the core. Nothing in afaf386 prevents it either.

**How it showed.** A voter's machine hung, and a snapshot of its disk was started at another address. The first resumed, and all four said `ok`. A partition then left a quorum on each side, and 136 seqs went to two events each.

**Cause.** A node was known by its id alone, and each message's address was taken for its new one. Both held its vote.

**Fix.** Heartbeats and Raft's messages name their process. When a node appears at another address, each sequencer stops hearing its earlier process, and tells that to exit. The later one has recovered in the belief that the earlier is over, and it asks the other voters first, so those know before it votes.
A node does not start while its id answers at an address that its folder has for it. One that was replaced notes where, so that a supervisor does not start each in turn.

**What is left.** Peers keep this in memory. One that has restarted since may take the earlier process for the later, and then both can be told to exit. If the earlier one meets only such peers, during a partition, nobody knows. Two processes that advertise one address are not told apart: a delayed message of a dead one would then stop a sound restart. Processes of afaf386 name no run.

**Cost.** A node whose address has changed waits up to 2 s at its start for the old one to answer.

**Tests.** `TestOfTwoNodesOnCopiesOfOneFolderOnlyOneRuns` (regress/leader) and `TestARunIsReplacedOnlyFromAnotherAddress` (control).

**Since.** [Recorded identities](../recorded-succession.md) replaced this, and say what is left.
