# store/01: an erasure filled the stores and stopped the feed

**Found by** a model-run check of the stores. With a window three times as large as a store, one redaction stopped the feed if the bucket was slow, had a quota or failed writes.

**Cause.** A replacement that did not go straight into the bucket went to the stores, with no look at their room, and counted as urgent. Old objects were swept only at the end, so a quota was never freed.

**Fix.** Every draft that replaces an archived segment passes `mayFetchBack`: what waits for upload may take an eighth of the smallest store, and 1 GiB at most. Such a draft is never urgent. While an erasure uploads, there is a full sweep in each `--rewrite-after`, which is safe since [core/01](bug-core-01-object-deleted-before-its-successor.md).

**Elsewhere.** Replacements from orphans, for guides and for lost events begin in the same function.

**Cost.** An erasure goes at the pace of the uploads, and lists the bucket every 30 s.

**Test.** `TestAnErasureOfAWindowLargerThanTheStoreLeavesTheFeedItsRoom` (regress/stores).
