# K86: the Raft log could stay larger than its bound

**Found by** a sweep of the deterministic simulation: two seeds of 3,900.

**Cause.** A file was freed once the log had passed the highest index ever written to it. After a new leader replaced a long tail, that index lay far ahead, and the file was kept with all after it.

**Fix.** Entries that replace others lower that index for every earlier file, also when the log is loaded.

**The third seed** ended with an extent that had three whole copies, and still listed a fourth on a lost node. A lost store stays listed until two others are whole, since it may have a synced copy, and the leader's next pass drops it (`TestRereplicate`).
The simulation began its audit as soon as three were whole, so it could come between the two. It now waits until every listed store has its copy, within the same time.

**Test.** `TestSegmentsOfReplacedEntriesAreFreed` (wal).
