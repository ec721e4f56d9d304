# core/02: a trial restore, or a copy on a new volume, deleted a stopped original's window

**Found by** a model-run check of the core. It is K3, but wider than its caveat. The same check suspected that a redaction on such a trial reaches the original. It does: the test shows it on the unchanged program.

**Cause.** Only a folder that had a former place could have moved, so a new one passed for the original. And the root of every ext4 volume has inode 2.

**Fix.** A restore inherits the bucket only on a node that the state names as a voter, since that node's old state is then gone. Anywhere else the jump itself records a contest, which `adopt-archive` ends. A folder that was contested stays so through a restore. A place now has the time of birth of a file that is never replaced, which no copy of files keeps. The file system's id was not used: XFS derives it from the device, which a reboot can change. Nor was the folder's own birth, which `mkfs` gives in whole seconds.

**Left.** An image of a whole disk keeps every byte and time. Beside a stopped original it is that machine after a power cut, which must recover with no operator. The same goes for a copy on a new volume if the file system has no times of birth, or this program has never run on the original.

**Cost.** After a restore in a new folder, nothing is deleted in the bucket until `adopt-archive`. Health says so.

**Tests.** `TestATrialRestoreTakesNothingFromAStoppedOriginal` (regress/restore), `TestCopiesOfTheFilesInAFolderThatLooksTheSameHaveMoved` (datadir).
