# G33, G36: the note of a rival reached too many unknown files, and too few

**Found by** a model-run check of the fix for [Q43](bug-Q43-erased-beside-a-copys-object.md), which caused the first.

**How they showed.** G33: long after a copy had run, a backup from within an erasure was restored by mistake. That deleted the later events' files, and a newer backup lacked 203 of 311 events. G36: a copy was started before its original, and its object stayed after "erased".

**Cause.** The note was read at each jump until the next erasure ended, and only then. So it covered a restore's jump weeks later, and missed the jump before the copy was seen.

**Fix.** Seeing a rival leaves the ranges that are unknown already to the erasure under way, and the next jump's. That jump uses the note up. A range that a restore went back from is never touched (`state/storage/unknown.go`).

That alone failed the case of G36, which restarts the original as soon as it warns: the note came up to a second later. It now comes before the warning.

Telling the files apart by their ids was not built: two histories that start seconds apart can issue the same ones, and nobody sees a copy's last upload.

**What is left.** After a restore, a copy's object in the range that it skipped outlasts an erasure from the backup, for a retention or until the next redaction. A snapshot from within an erasure, with a rival since its last jump, still gives up the later files when it is put back.

**Cost.** None.

**Tests.** `TestARivalCostsNoFileOfTheFutureThatAStateWentBackFrom` and `TestAnErasureReachesTheFilesOfARivalThatStartedFirst` (sequencer/state) fail without the fix.

This was later [replaced](../histories-and-erasure.md).
