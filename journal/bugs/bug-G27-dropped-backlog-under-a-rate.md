# G27: a dropped backlog was read again at the host's `--rate`

**Found by** a model-run check of hosts. The fix for [N07](bug-N07-slow-clock-again.md) caused it.

**How it showed.** A host with `--rate=5` had 6,000 events dropped. After a restart its next commit had not come in two minutes.

**Cause.** The reader replayed the log to find what the break had hidden, and each old event that it passed over was charged to the rate.

**Fix.** Events from before a host is read are not. Their bytes are paced like any others.

**Cost.** Until it has a cursor, a host can send events with old dates beyond its `--rate`. None is relayed.

**Test.** `TestADroppedBacklogDoesNotCountAgainstTheRate` (regress/repair).
