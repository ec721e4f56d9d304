# store/09: a copy whose inode was damaged was never made again

**Found by** a model-run check of the stores. The status counted it as short for good, and named no node.

**Cause.** A copy was mended only in place, and moved only off a store that had failed as a whole.

**Fix.** From version 7 a store reports the copies that it has failed to write for about 15 s. The leader places them elsewhere, and shows a `Problem` until then.

**Left.** A file that cannot be deleted either holds up erasures until its file system is mended, since it may have the bytes.

**Test.** `TestACopyThatCannotBeWrittenIsMadeOnAnotherStore` (regress/stores).
