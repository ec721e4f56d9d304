# N19: stores that restarted at each other's addresses were called lost

**Found by** a model-run check of the leads, on afaf386.

**How it showed.** A consumer was told to skip the whole window while three live stores came up at new addresses.

**Cause.** The answer "another store has this address" counted as "has not", though the reader's view was only a heartbeat old.

**Fix.** That answer counts for nothing. The state writes a store off when a node that is new to the cluster takes its address, and a member that moves writes off none. See [W4](bug-W4-false-losses.md).

**Cost.** Before version 5, a replaced store must be drained before its events count as lost.

**Test.** `TestOnlyANewNodeWritesOffTheOneAtItsAddress` (sequencer/state).
