# A restart forgets `skip-lost` for files of kept records

**Found by** a model-run record of clients, twice alone and in three soaks.

**How it showed.** After a restore, `cluster skip-lost --yes` confirmed, and the node was restarted 5 s later. The status asked for the command again, and backfills went on failing.

**Cause.** `giveUpKept` notes the order in the leader's memory only, and the keeper acts a minute later.

**Fix.** From version 7 the command commits a mark on each file before it returns, as [N36](bug-N36-skip-lost-forgotten.md) does for events. The keeper reads every marked file in each round, and takes the mark from one that is back, so that it covers no later loss ([N85](bug-N85-skip-lost-outlives-its-loss.md)). The leader's list could not say that: after a restart it is empty whether or not the file is back.

**Elsewhere.** The command's other two decisions, on events and on objects of the bucket, were already committed.

**Test.** `TestFilesThatAreGivenUpStaySoThroughARestart` (regress/backfill) failed with 503 after a power cut. Its second form guards against N85.

**Cost.** A field of a stored row. Until all members are upgraded the order is still only in the leader's memory.
