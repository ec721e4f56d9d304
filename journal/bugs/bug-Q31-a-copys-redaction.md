# Q31: a redaction on a copy replaced the original's events at its next restart

**Found by** a model-run check of the operator's tools.

**How it showed.** A copy that shared the bucket was given a redaction, and rightly deleted nothing. The original was restarted, and 33 of its 258 events then replayed as `takendown`, for good.

**Cause.** The copy had uploaded its redacted segments. After a jump any unknown file with a higher id counted as a newer form of the window's events, and replaced the listed one.

**Fix.** An orphan in the archive stands by until a file that the state names is gone (`upkeep/standby.go`). The sweep's listing shows that for objects, and the stores' reports for the rest. Of two such orphans the older is read, since an erasure that had ended would have deleted it. A store's orphans cannot be a rival's, and are read as before.

To hold back the copy's uploads would have filled its stores, and an earlier release would not do so.

**Cost.** A sweep that finds orphans sends the leader the size of every object. An object that is listed with its size, and is rotten, is not mended from an orphan.

**Test.** `TestACopysRedactionChangesNoEventOfTheOriginals` (test/regress/restore) fails without the fix, for archived events and for those in extents.
