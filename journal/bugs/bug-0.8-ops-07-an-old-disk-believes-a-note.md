# An old disk missed a takedown that the bucket had

**Found by** a model-run check (ops/07), from a lead in [rulings-as-objects.md](../rulings-as-objects.md).

**How it showed.** A late upload set the note of the last ruling back. A lone node then returned on an old disk while listings failed, and served without a confirmed takedown.

**The cause.** With no listing a cold start believed the note, which is written over in place.

**The fix.** A note can now show only that there are more rulings. A cold start that cannot read them waits, unless the keys or the prefix allow no listing and there is no note, so that no ruling was ever written. It also waits if it is denied an object that is listed as later, where it went on before. A note that cannot be read no longer passes for none.

| Option | Verdict |
|---|---|
| A conditional write of the note | B2 refuses it |
| A mark once an upload has gone unanswered | A process that dies amid one leaves none, and two stores can cross with no failure |
| A note for each ruling, never written over | An object for each, for ever |

**Cost.** After a reboot, a relay waits while listings fail, as it does while the whole bucket does. A warm start does not. `TestABucketThatCannotBeListedStillGetsUploads` demanded the unsafe start, and now skips the wait.

**Test.** `TestAnOldDiskBelievesNoNoteThatALateUploadHasSetBack`.
