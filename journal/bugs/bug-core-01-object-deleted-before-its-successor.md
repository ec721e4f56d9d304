# core/01: an erasure deleted objects before their replacements were uploaded

**Found by** a model-run check of the core. While the bucket failed writes, a redaction emptied it and said "erased". With the lone node's disk, all archived events of the other accounts were then lost.

**Cause.** An object was garbage as soon as no segment named it. Its replacement could be on the stores alone.

**Fix.** The leader has a sweep keep each object whose successor is not in that very listing, unless its seqs have expired or were given up (`upkeep/replacing.go`). While one from before the last redaction is kept, the sweep does not count for the erasure. A full bucket could have been given room by deleting one object at a time. That is the same loss made smaller, so the erasure waits instead.

**Elsewhere.** The hourly sweep and the files of kept records take the same path. A kept file's name has only its last row, so its successor is the file that has that row now. On the stores a draft replaces a file only once it has its copies.

**Cost.** No erasure of archived events ends while the bucket takes no uploads.

**Test.** `TestAnErasureDeletesNoObjectBeforeItsSuccessorIsUploaded` (regress/stores).
