# W2: seqs were given out twice

**Found by** a model-run check of Raft, at afaf386.

**How it showed.** One voter was cut off and kept running. The others went on, and then died or came back on snapshots. The one that was cut off
became leader and made no jump, so the last 600 seqs named other events, and consumers that resumed got no error.

**Cause.** The roll call took each voter's last heartbeat as its word that its disk was current, however old the heartbeat was. So a dead process vouched for its successor.
A fresh heartbeat would not have been proof either. It said only that some leader had once answered the node, and nothing of the new leader's log.

**Fix.** Vouching is now part of Raft (`consensus/core/vouching.go`), where a message belongs to one term and one process.

- A process becomes *sure* when a leader that has made its own jump, or needed none, sends a heartbeat whose confirmed entry the process really holds. It remembers the most current entry that it ever had.
- It sends both with each acknowledgement. It vouches if it has acknowledged the leader's first entry, is sure, and never had an entry beyond the log with which the leader was elected. That is a vote from a voter that cannot have forgotten.
- Without a majority of those, the seq jumps.

**Options left.** Counting only heartbeats that came in this term is not enough: a killed process's socket can deliver one when a link returns. It is kept only below version 5, together with the acknowledgement, since afaf386 gives no testimony and a rolling upgrade should not jump.

**Cost.** About 20 bytes in each acknowledgement. A voter that restarts is sure one Raft heartbeat after it has caught up, which is a little later than before.

**Tests.** `TestNoSeqIsUsedTwiceWhenOneRunningVoterMeetsAnOldDisk` (regress/leader) fails at afaf386. `core/vouching_test.go` has the rules. The simulation used to decide jumps by
a flag of its own that knew the truth, which is why it never found this. It now calls the real roll call. The three cases hold.
