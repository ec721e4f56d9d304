# V33: a node with an old disk and a slow clock exited once

**Found by** a model-compiled list of known bugs.

**How it showed.** The node exited with "a later process has started as this node", and ran at its second start.

**Cause.** A process's number came from its folder and its clock, and both were behind.

**Fix.** A start also asks its `--join` addresses and its last voters for the highest number that they know. [That was once rejected](../recorded-succession.md#processes) as the only source, for its wait. Beside the clock it can give up after 250 ms.

If none answers in that time, the node learns the number when it is refused. If the other process had this node's own address, and this one has followed no leader, it opens its folder again, once, within the same process. At another address it exits, since that is just what a twin sees.

**Cost.** A silent peer adds 250 ms to a start.

**Test.** `TestAnOldDiskWithASlowClockFollowsTheProcessesThatItHasForgotten` (regress/leader) demanded the exit. It now demands none, also of a node that starts cut off.
