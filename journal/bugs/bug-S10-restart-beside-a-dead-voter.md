# S10: one of three voters restarted while another was dead

**Found by** the project's own fault tests, as K30, and shown again by a model-run check at afaf386.

**How it showed.** The feed stopped, with two of three nodes up, until the third returned or an operator ran `skip-recovery`.

**Cause.** A voter that starts cannot tell its disk from an older copy. It may have committed entries with the dead voter alone, so it waited for that one's answer.

**Fix, for a stop with warning.** Once it has sent its last message, a voter leaves its term and last entry in the memory of one other (`core/parting.go`). That keeper gives them to the first run that asks, and to no later one.
Among three voters no run takes part without asking the keeper, so a run that is given the parting is the very next. If its log is as current, it has forgotten nothing.
The parting quotes a token that every probe outdates, so one that arrives late is refused. It holds for one membership only.

The restarted voter is still not *sure* in the sense of [W2](bug-W2-seqs-given-out-twice.md), so the seq jumps. That is deliberate: a run that was told to skip recovery does not ask the keeper. If its disk is later put back
to just that stop while the third voter is lost too, the parting is believed wrongly. That is two voters' data lost at once, and the jump keeps even that from using a seq twice.

**Why a crash stays open.** A mark of a clean stop, a boot id or a counter on the disk is in every copy of the disk, and a snapshot of the file system keeps inodes and times too. The proof must be in another node's memory, and must be the run's *last* word.
After a crash the survivor cannot tell "it died just as we lost touch" from "it went on with the third voter, and was then put back". Its view of the two is the same, and only the first is safe. Five voters need no proof.

**Ruling out the unsafe history** was weighed too, by argument. The two could commit that the absent voter has no vote, and a crash of either would then need only the other's answer. But if the third was only cut off, and one of the two is then lost with its disk, the two that are left could never elect a leader. Today they go on by themselves. That trades a stop which one command ends for a restore. A refused connection does not show that the third is dead, since a firewall gives the same.

**Cost.** Nine bytes in each Raft heartbeat, and up to 500 ms at a stop. With the third voter away, the new leader waits 1 s for it before it jumps.

**Tests.** `core/parting_test.go`, and `TestAVoterRestartsWhileAnotherIsDead` (regress/leader). The simulation now sends a parting at each stop that keeps its disk, among its old disks and lost messages.
`TestAVoterCrashesWhileAnotherIsDead` is expected to fail. The case holds.
