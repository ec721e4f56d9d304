# K36: a snapshot began again with each new leader

**Found by** the project's own [soak](../separate-machines.md), where a transfer of 25 s took 135 s.

**How it showed.** A voter that needed the whole state stayed out for as long as the lead moved more often than one transfer takes.

**Cause.** A sender ended its transfers with its term, and the receiver deleted one that arrived from an earlier term.

**Fix.** A snapshot holds only what is committed, so it is as good under the next leader. The sender now goes on, and the receiver holds the file for a minute (`consensus/arrival.go`).
It names the snapshot's entry to the next sender. If that has the same entry in its log, it sends only a head of its own term. So the core still takes a snapshot from its present leader alone, and none from a past that was lost.

A former leader's link may be why it lost the lead. Its transfer gives way to a later leader's if it takes over 2 s for 16 MiB.

**What remains.** If the sender or the receiver itself ends, the transfer begins again. No other node has the state at that entry, and keeping it through a restart would take a second copy on a disk that [may have no room](bug-K35-no-room-for-a-snapshot.md).
Sending only the blocks that differ from a part already received was weighed: each attempt would still read the whole state.

**Cost.** A former leader that stalls holds up the next one's transfer for 2.5 s.

**Test.** `TestASnapshotOutlastsItsSendersLead` (consensus).

Since version 6 a snapshot is [files whose transfer resumes](../catching-up.md).
