# A redaction reads a hung file with no limit

**Found by** a model-run check of [the fix of hung reads](bug-t-core-08-hung-read.md). It is open.

**How it showed.** Four files of a follower hung, an account was redacted, and the node was then removed. The removal stalled in 2 runs of 2. On the last code it ended, but one of two redactions had not after 60 s.

**Cause.** `Disk.amend` reads its base directly, not through `unlessHung`. That this holds the drain is inferred from goroutine dumps.

**Not fixed.** It was found too late for a change and its check, so none was tried.

**Test.** `TestAnAmendmentOfAHungFileEnds` is expected to fail.

The fault went with [amended copies](../whole-copies.md).
