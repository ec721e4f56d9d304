# ops/05: `cluster remove` dropped the files that a newer backup needs

**Found by** a model-run check of the operator's tools. After a restore of the older backup and the replacement of each node, the newer one replayed 1 of 101 events.

**Cause.** Only files in the catalog were copied, and a drain counted no others.

**Fix.** From version 7 the leader has up to three staying stores fetch each unknown file of a leaving one, and the drain counts it until they have it (`upkeep/bequests.go`). They fetch it as they mend a copy, so of a torn or damaged one they take the sound records. To refuse the removal would have been less code, but for 72 hours.

**Its check** found no fault with raw extents, kept records, damage, torn tails, a dead store, or a redaction before or during the drain.

**A lost disk** still took its copies with it. So after each change of members, and under each new leader, the stores that stay are compared too, until none lacks a file. An erasure gives each store's copy another id, so among such ids equal sizes are paired off. Without that they would triple at each erasure. Its check found that the first version took all files of one size for one (`TestAFileIsTheTwinOfOnlyOneOfItsSize`).

**Left.** A store in its last quarter takes none: unknown files are kept as room permits.

**During an erasure** none was copied at first, since that must see each file. With one that waited for good, three disks that were replaced in turn left a newer backup 34 of 356 commits. Now copying pauses only while the stores search their unknown files, which changes ids. A store that is given a file must report anew before the erasure ends, and offers none that it is still fetching (`TestUnknownFilesAreCopiedAgainWhileAnErasureWaits`).

**Cost.** After a restore a drain copies more, and an erasure waits for the copies.

**Tests.** `TestTheUnknownFilesOfALostDiskAreCopiedAgain`, `TestARemovedStoreHandsOverTheFilesThatANewerBackupNeeds` (regress/restore).
