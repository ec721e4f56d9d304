# t-core/07: ten seconds of empty pages stop the feed for hours

**Found by** a model-run check of the core (`t-core`), at 04992419.

**How it showed.** `/export` gave no lines for 10 s. The relay then read the directory from its first operation, which would have taken 15 hours, and held all of it in memory.

**Cause.** The search for the place found the start of the empty feed, and was never made again.

**Fix.** A full page that ends over an hour before the last emitted operation has the place sought again, and what was gathered is dropped. So a replica that is being rebuilt is followed in leaps.

**Test.** `TestTheFeedGoesOnSoonAfterTheDirectorysPagesWereEmpty`, with 400,000 operations.
