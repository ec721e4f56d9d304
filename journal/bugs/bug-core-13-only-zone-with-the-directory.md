# core/13: a zone was called survivable though only it reached the directory

**Found by** a model-run check of the core.

**How it showed.** The directory refused two of three zones. The status said that the third's loss would be survived, and the feed then stood.

**Cause.** Only the leader calls the directory, so nobody knew.

**Fix.** Every 15 s the leader has voters in other zones try the directory, until one succeeds (`sequencer/outlets.go`). If none does, its own zone is at risk. No other zone's loss takes the leader away. With `--directory-outage=flow` the feed would go on, so nothing is asked.

**Cost.** One request in 15 s, in a cluster with zones. The answer can be that old.

**Test.** `TestAZoneIsNeededWhileItAloneReachesTheDirectory` (regress/leader).
