# ops/03: after a rehearsal, a restart stopped the original

**Found by** a model-run check of the operator's tools (`finds-0.8/ops`).

**How it showed.** A restore was rehearsed beside a live node, which then crashed. Its warm start served nothing, and health advised deleting its `sequencer/`, the relay's only state.

**Cause.** The rehearsal had left its later history in the lease. The start took that for a successor, though the state had recorded it as a rival beside which it ran on.

**Fix.** A warm start goes on unless the lease is later than the recorded rival, as the process would have without the crash.

A cold start still waits. It may follow a stop of any length, in which the rival has become the real relay, and its jump would make the newest history. The message now names the rehearsal and the skip first. No message advises deleting a state that may be the only one: those about rivals, contradicting logs and copies say to move it aside or to use a new folder. The rehearsal's steps end with `adopt-archive` on the original, which ends that wait too.

## A lead of the core's check, which was real

A warm start drew its history at once, just above its head. A rival's adoption begins only just above this relay's *history*, so the draw passed it. If the bucket was silent at that start, the relay that had lost then found itself the newest, and went on. Now the history is drawn once the bucket has been read.

The two fixes meet: a store could record the adoption as a rival before the leader had judged it, and so excuse it. The leader therefore takes no word of a lease until it has read that itself.

A second lead was real too. A restore removed every memo of its cluster on the machine, so a rehearsal there made the running original's next start cold. It now leaves a memo that a process has locked (`TestARehearsalOnTheSameMachineLeavesTheOriginalItsMemo`).

**Cost.** After such a start, deletions in the bucket begin up to half a second later.

**Tests.** In regress/restore: `TestTheOriginalGoesOnThroughRestartsAfterARehearsal` (ten crashes, of one node and of three), `TestARebootAfterARehearsalAsksAndAdvisesNoDeletion` and `TestARestartBesideASilentBucketStopsOnceThatShowsAnAdoption`.
