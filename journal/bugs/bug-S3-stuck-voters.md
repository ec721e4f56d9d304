# S3: a voter that was stuck said `ok`, and kept its place

**Found by** a model-run check of Raft, at afaf386. K32 was known.

**How it showed, and why.**

| Fault | Showed as | Cause |
|---|---|---|
| I/O errors under `sequencer/` | The process ran on, logged 3,000 errors a second and ignored SIGTERM | Pebble repeats a failed flush for ever, and closing the state waited for it |
| The leader's disk filled | The feed stopped | Only a stalled write of the *log* moved the lead, and the log had room set aside |
| A restarted voter could not reach another | Health `ok`, so the next restart stopped the feed | Health looked at recovery only when there was no leader |
| No room at a sync of Pebble's manifest | The process exited | Pebble treats that as fatal |

**Fix.** The core times the state machine as it does the log (`core/stalls.go`). After 1 s without a finished task a voter is unfit to take the lead, and after 2 s a leader hands over to one that is fit.
An entry that is slow everywhere makes all unfit first, so load moves nothing. After 5 s, or while it waits for answers, a voter is *stuck*: its health fails, `cluster status` says `not voting`, and after `--repair-after` a spare takes its seat.
A voter that is being sent the log fails its health but keeps its seat, or a long transfer would be begun again and again.

An I/O error in Pebble's background work ends the process. A manifest keeps its unsynced bytes, and writes them again before it repeats a sync, since the system may have dropped them.

A disk that is mounted at `sequencer/` has a probe of its own, so a slow one demotes its node.

**Option left.** Having a leader hand over as soon as its disk is short would have needed "fit" to include room, and a cluster of full disks could then not be drained.

**Cost.** A voter's health is 503 until it has caught up, which takes its edge out of a load balancer for that long. One passing I/O error in a flush now restarts the node, as one in the log always did.

**Tests.** `TestALeaderWhoseStateTakesNoEntriesHandsOver` (core), `TestASpareTakesTheSeatOfAVoterThatIsStuck` (plan), `TestAFailedDiskEndsTheProcessAndLosesNothingSynced` and `TestAManifestOutlastsASyncThatFindsNoRoom` (kv),
`TestAVoterThatWaitsInRecoverySaysSo` (regress/leader). The four cases hold.
