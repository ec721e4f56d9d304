# core/14: a restore into a removed node's folder was accepted, and the node then exited

**Found by** a model-run check of the core.

**How it showed.** The restored node led for a second, and exited with the advice to empty its folder.

**Cause.** The folder kept its id, which the backup lists as removed.

**Fix.** `restore` refuses before it changes anything, and says to use another node or an empty folder. So it does for a removed node's own state. A new id was not chosen, since the folder's old files would then count as a member's.

**Cost.** None.

**Test.** `TestARestoreIntoARemovedNodesFolderIsRefused` (regress/restore).
