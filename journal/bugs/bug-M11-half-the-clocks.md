# M11: half of the nodes could outvote the rest about the time

**Found by** a model-run check of the fix for [W6](bug-W6-wrong-clocks.md).

**How it showed.** Two nodes of five had fast clocks, and were marked. When a right one restarted, the marks changed sides, and `time_us` leapt an hour ahead for good. Two of four did it with no restart.

**Cause.** The median of an even count is the upper one, so the fast pair was right. The others were then marked, and marked or silent nodes were left out of the count, so the pair was "most". A node that had been emptied counted under both its ids.

**Fix.** A time is proved, and a mark is moved, only by most of all nodes: members, whether heard or not, and newcomers. Otherwise the marks stand and the directory is asked. Three that are heard can still give a first mark, which sets no time.

**Cost.** A cluster with half of its members down or marked asks the directory for the time, as a lone node does.

**Test.** `TestHalfOfTheNodesCannotOutvoteTheRest` (plan). The three variants of the case hold.
