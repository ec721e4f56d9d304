# C2: a store that was paused and removed uploaded redacted bytes after "erased"

**Found by** a model-run check of the fix for [W10](bug-W10-erased-bytes-return.md).

**How it showed.** A store was paused in an upload, and removed. The erasure ended. The store woke and tried again, and the bucket had the record.

**Cause.** Only a store itself knew of its uploads, and a removed one is not asked. So nothing was awaited or plugged. A plug would not have held either: a store that met one took it for a damaged object, and wrote over it.

**Fix.**

- The state notes each upload before it is handed out, in the segment's row, and forgets it only if it succeeds at the first try. The segment that replaces it inherits the note. That replaces the stores' folder `doubted/`, and also covers a store that has lost its disk or its role.
- A store sends each part of an upload only within 5 s of the leader's word that the segment is in use.
- A store whose upload comes too late leaves the object to the next sweep. It used to delete it, and could take a plug away.
- An erasure waits 65 s if a former store has such a note on a file that it erases.

A permit by heartbeats was not used: a paused leader answers its own for a moment after it wakes.

**Cost.** One Raft entry and one query for each upload. An upload stalls while there is no leader. Uploads from before version 5 get no plug.

**Tests.** `TestAStoreThatIsRemovedInItsUploadBringsNothingBack` (test/regress/stores), and `TestAnErasureWaitsForTheUploadOfARemovedStoreAndHasItPlugged` (sequencer/upkeep).
