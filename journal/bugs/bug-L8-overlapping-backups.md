# L8: overlapping backups replaced a whole one with a damaged one

**Found by** a model-run check of the operator's tools.

**How it showed.** Of two backups to one file, one said "saved", and the file failed its checksum.

**Cause.** Both wrote into the same draft.

**Fix.** `volume.Replace` locks its draft, and takes the next name if that one is locked. A random name would leave a whole backup's worth of bytes behind after each kill. Waiting for the lock was written first, and dropped: one hung backup would have blocked all later ones.

**Cost.** The folder's file system must support `flock`.

**Test.** `volume/volume_test.go` fails with the old `Replace`. The case holds.
