# N37: an edge whose keys may only get never passed a segment that was gone

**Found by** a model-run check of the operator's tools, on afaf386, with a fake that answers as Amazon's reference says.

**How it showed.** Every replay that reached a missing object was closed with 1011.

**Cause.** Amazon answers `AccessDenied` for a missing key unless the keys may list.

**Fix.** That answer starts the same check as `NoSuchKey` does ([N14](bug-N14-false-nosuchkey.md)). A node that may not list asks a store to make it.

**Cost.** None. It has not been run against Amazon.

**Test.** `TestAnEdgeThatMayOnlyGetIsLedPastAGoneSegment` (test/regress/stores).
