# raft/04: an old disk that had run alone was taken for a current one

**Found by** a model-run check of the consensus.

**How it showed.** A lone node grew to three. An earlier image of it ran alone for a second, and was then started with the cluster's flags. Either both sound voters followed it, and 1,051 of 1,202 delivered events were gone, or elections never ended.

**Cause.** Each start of one disk stood in the next term. So both logs had different entries at the same term and index, which Raft takes for equal.

**Fix.** That of [raft/03](bug-raft-03-old-disk-takes-over.md) compares positions, so they must be unique. An only voter now begins each run with a random leap of its term, out of a million. So does a voter that an operator tells to skip recovery.

Other cold starts do not leap, since a fence counts on candidates to go one term at a time. They fork only if most voters have old disks at once.

A fork that the sixth release has made has no leap. It shows by its memberships or its terms, unless it has just the cluster's terms, and ends before the entry that added a member.

**Cost.** The term in `cluster status` and `driftwood_cluster_term` is a large number after such a start. Its last three digits still count elections.

**Test.** `TestAnOldDiskThatHasRunAloneIsSetAside` (regress/leader), with whole and trimmed logs.
