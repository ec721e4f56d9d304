# t-core/01, 02: a second directory stops the feed

**Found by** a model-run check of the core (`t-core`), at 04992419.

**How it showed.** With two URLs in `--plc-url`, one 503 of the first stopped the feed for 14 s, and later for a minute. If the last two operations were dated out of order, both servers counted as behind, until the next operation.

**Cause.** The other server's place was sought only when it was needed, or read on from where it had been left. And a server that was left kept the date of its last operation, which was held against the latest of any.

**Fix.** Each server that is not in use has its place moved on every ten minutes, beside the polls, and the relay turns back to the first only once that is done (`directory/standby.go`). A server keeps its latest date. What another has shown counts as a possible repeat, so it gives no second `#identity`.

**Test.** `TestOneRefusalOfTheFirstDirectoryDoesNotStopTheFeed` and `TestDirectoriesThatAgreeAreFollowedThoughTheirLastDatesAreOutOfOrder`.

**Cost.** A further server gets a few requests every ten minutes. A turn to it still reads its last hour while events wait.
