# x-stores/01: an erasure deleted parked commits that could not be read

**Found by** a model-run check of fixes, in `x-stores`.

**How it showed.** A file gave EIO for 60 s while another account was redacted. The file was deleted, and the feed had 1 of an account's 21 commits. No release had this.

**Cause.** An unreadable record had come to count as gone, and the move of parked commits deletes a file whose records are only gone.

**Fix.** It keeps a file that is unreadable, since a disk can be mended. `backfill/standin.go` also passes over unreadable files after a restore; that was read, and not staged.

**Test.** `TestAnErasureGivesUpNoParkedCommitThatADiskFailsToRead`.
