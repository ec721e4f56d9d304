# A backfill's cursor from an undone history was taken (t-record/01)

**Found by** a model-run check of a record of clients' requests.

**How it showed.** An app had a post from after a backup. The post was deleted, and the relay restored. The app resumed with no notice, and kept the post.

**Cause.** Plans never held a cursor against the times that a restore had undone.

**Fix.** Such a cursor, or a block of such a plan, gets `CursorTooOld`. The state of the kept records has those times itself, since the window forgets a jump after one retention, and these cursors outlast that.

**Elsewhere.** `backfill --follow` takes a snapshot after `OutdatedCursor`, and so ends with this error too.

**Test.** `TestACursorFromWhatARestoreHasUndoneIsTooOld` failed on 1879d136. The find's case holds.

**Cost.** After a restore, every app that had read past the backup begins again.
