# M33: a restore did not wait for stores that had joined after the backup

**Found by** a model-run check of the fix of [N12](bug-N12-stores-not-yet-back.md).

**How it showed.** The files had moved to new stores, which were slow to start after a restore. Consumers were told to skip the whole window.

**Cause.** Only the backup's members were awaited.

**Fix.** `node.json` lists the last stores. The restored node awaits those of its own folder and of every peer's too. A folder keeps the absent ones for as long as they are awaited, so the steps can be taken again. A store that has returned and is then removed is no longer awaited.

To call nothing lost for 5 minutes after any restore would need no list. But it would hold up step 6, every erasure, and every replay from the oldest event, when all stores are there.

**Limit.** If every folder that answers is new, nothing names a later store.

**Cost.** A later store that is lost for good is awaited for 5 minutes, like any other.

**Test.** `TestAStoreThatJoinedAfterTheBackupIsWaitedFor` fails without the fix.
