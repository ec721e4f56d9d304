# core/01: a warm voter waited for an absent one

**Found by** a model-run check of the core (`finds-0.8/core`).

**How it showed.** Three nodes were stopped 3 s apart, and the first two were started again. One waited for the third, and the feed stood. A container's restart did the same if the leader died meanwhile.

**Cause.** A stop left a parting if a voter had been absent for 2 s, or if the pid was 1, though its memo lasted. Such a memo counts only once the keeper has answered, and [taking either proof is unsafe](../a-restart-is-a-pause.md#options).

**Fix.** A stop whose memo will last leaves no parting. The count of absent voters, and its field in each heartbeat, are gone. A container's first process now looks at its mounts: a whole tmpfs, as Docker's own `/dev/shm` and a pod's `emptyDir` are, goes with the container, and a folder of the machine's tmpfs stays.

| Option for containers | Why it lost |
|---|---|
| A flag | A manifest of 0.8 would lose its partings in silence |
| A `preStop` hook that deletes the memo | The same, and the image has no shell |
| Kubernetes' variables | It misses Docker with no mount |

**Cost.** An orderly reboot beside a dead voter now needs the systemd unit, a pod, or a memo that was deleted first. Before, the dead voter was sign enough. While an upgrade rolls, a node of 0.8 under a new leader leaves a parting at each stop. A container that is restarted in good order within its pod still owes its keeper an answer. No container engine was run. Real processes with pid 1 showed both sides: on a tmpfs of their own a replaced one went on beside a dead voter, and with another pid it waited.

**Tests.** `TestMostVotersGoOnAfterAllWereStoppedInTurn` (test/dst), `TestMostVotersGoOnAfterAllWereStoppedSlowly` (regress/leader, three and five voters), and `TestAContainersOwnMemoryIsToldFromAFolderOfTheMachines`. The random runs of test/dst now draw three kinds of orderly stop: the memo lasts, the machine reboots as announced, or the announcement was false.

**Changed tests.** `TestAVoterRebootsWhileAnotherIsDead` and `...TwoOfFiveAreDead` delete the memo before the stop, as the unit does. The unit test of when a parting is left has the new rule.

**Cases.** Both hold, and so does that of core/04. They also hold with default flags, and ten times the hosts and the rate.
