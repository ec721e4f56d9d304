# A zone's loss was called survivable beside a dead disk

**Found by** a model-run check of the clients' record.

**How it showed.** Three zones had one store each. For 30 to 35 s after one's disk hung or failed, `cluster status` said that another zone's loss would be survived. The feed then stopped.

**Cause.** The verdict went by `Failing`, which waits 30 s so that a slow disk keeps its copies.

**Fix.** A store whose disk has not passed a probe for a second does not count in that verdict. A disk that gives errors is probed every 5 s, so it can still take 6 s to show.

**Cost.** A sync of over a second changes the verdict while it lasts.

**Test.** Two cases of `TestWhatTheLossOfEachZoneWouldDo` (plan).
