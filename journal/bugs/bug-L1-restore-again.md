# L1: taking the restore steps again deleted the window

**Found by** a model-run check of the operator's tools.

**How it showed.** `restore` was run on one node, then the steps were taken again with another. The first node led an empty state with health 200, and 496 of 496 events left every store and the bucket. A lone node did the same after a restore that failed.

**Cause.** The mark of a restore lay in `node.json`, so it outlived the state that step 2 deleted. Only the command checked that the state was not empty. The jump then made every file garbage.

**Fix.** The mark lies in `sequencer/stamp.json`, and the start checks the state again (`node/standing.go`). A mark that an older program left is dropped if the state is empty.
A backup is loaded beside the old state and swapped in between two stamps, so a restore that fails changes nothing, and one that is killed leaves a folder that waits and says why. A loaded state that has never run may be loaded over.
The second cause, that a state deletes what it does not list, is in [L5](bug-L5-unknown-files.md).

**Cost.** A new file, with its own format number.

**Tests.** `TestTheStepsAreTakenAgainWithAnotherNode` and `TestALoneNodeWaitsAfterARestoreThatFailed` in `test/regress/restore` fail at afaf386. All four cases hold.
