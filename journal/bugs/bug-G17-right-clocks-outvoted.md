# G17: readers whose clocks were right were marked `bad clock`

**Found by** a model-run check of the fix for [D1](bug-D1-shared-wrong-clock.md).

**How it showed.** Three voters were two minutes off, and the only two readers right. No new host was read, and those of a lost reader never moved.

**Cause.** The mark went by the nodes' median, whatever the outside had proved.

**Fix.** A clock that shows the proved time is never marked. Wrong clocks that are most of the cluster stay unmarked, or none might be left to read.

**Cost.** None.

**Test.** `TestAClockThatShowsTheProvedTimeIsNotOutvoted` (plan).
