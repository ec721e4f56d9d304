# t-ops/06: a restart just after an orderly reboot spent the parting

**Found by** a model-run check of the operator's tools.

**How it showed.** One voter of three was dead. Another rebooted in good order, and its next process ended before it had caught up. The one after that waited for the dead voter.

**Cause.** A keeper gives a parting to one run only. That run could pass it on neither in its memo nor in a new parting until it had recovered.

**Fix.** There were two windows.

| The run ends | Now |
|---|---|
| With the proof, as it catches up | If its disk has the parting's last entry and term, its memo says at once that it has forgotten nothing. It can also leave a parting |
| After its probe, and before the answer | Its memo has the name under which it asked, and the next run asks under that. The name leaves the memo before the run takes any part |

To name the heir by the process's number would have needed no field. But a resumed process keeps its number on a disk that has gone back, and would be given the parting again.

**What is left.** A process that loses its memo too, by a power cut or a replaced pod, before it has heard the keeper as leader or follower.

**Cost.** A field in the probe. Release 0.8 cannot read the memo of a run that ended before it took part, and then starts cold.

**Tests.** `TestAPartingOutlastsCrashesAfterTheReboot` (test/dst: a series of ever longer lives, with three and five voters), `TestAVoterThatHasRebootedBesideADeadOneCanBeRestartedAtOnce` (regress/leader, the check's own) and `TestOnlyARunThatHasNotTakenPartPassesItsNameOn`.
