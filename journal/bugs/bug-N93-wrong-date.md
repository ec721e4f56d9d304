# N93: a directory with a wrong clock misled a node whose own was right

**Found by** a model-run check of the fix for [W6](bug-W6-wrong-clocks.md), which caused it.

**How it showed.** With a `Date` that was ten minutes slow, a lone node refused every commit. The same check found that repair still judged revs by the node's own clock.

**Cause.** Of two clocks that disagreed, the directory's always won.

**Fix.** If the directory's time is no node's, the three busiest hosts are asked for theirs. They can only choose between the two, so strangers cannot set the clock. With no host to ask, a time before the log's last loses. Repair uses the cluster's time.

**Cost.** Three `HEAD` requests to hosts each 5 s, for as long as the two disagree. A new relay with no hosts and no events still goes by the directory, until 5 s after it has a host.

**Tests.** `TestWhichClockCounts` (plan), and `TestADirectoryWithAWrongClockIsOutvoted` (regress/leader).
