# S5: a new leader acted on stale heartbeats, and nodes on a stale view

**Found by** a model-run check of Raft, at afaf386.

**How it showed.** Draining the leader made the former spare lead. It declared every running node down, took nearly all hosts, and made the seq jump.
And after an only voter came back on a snapshot, a sound node said "joining the cluster" for as long as the snapshot was old.

**Causes.** Nodes call only voters, so a spare's heartbeats date from the start of the cluster, and it read their age as silence. The jump was [W2](bug-W2-seqs-given-out-twice.md)'s cause.
Views were ordered by a log index, so one from a lost log beat all of the new log's.

**Fix.** Silence counts only while the others have had reason to call (`plan/heartbeats.go`). A node that is no voter keeps no heartbeats. A term begins by dropping those over 2 s old
of nodes that the view has as up, since it may be the new leader that was cut off. Nodes without a heartbeat get the grace of a start. The last leader's silence is younger, so a failover is as quick as before.

The leader's view replaces a node's whenever it differs. Other nodes' views are taken only while no leader answers (`control/beating.go`).

**Cost.** A node that dies while there is no leader for over 2 s, or just as a spare takes the lead, is declared down up to 2.6 s later.

**Tests.** `TestANewLeaderDeclaresNobodyDownOnOldHeartbeats` (plan), `TestTheLeadersViewReplacesOneFromALostLog` (control), and `TestNodesDropTheViewOfALostLog` (regress/leader), which fails at afaf386. Both cases hold.
