# A plain GET says 426 while consumers are refused

**Found by** a model-run check of the operator's tools.

**How it showed.** With 1,024 open files, consumer 361 got 503, and a plain GET of its URL 426.

**Cause.** Only a request with `Upgrade` looked for a free socket.

**Fix.** `port.Feed` makes the same test for a plain request of a feed.

**Test.** `TestAPlainRequestForAFeedLearnsThatNoSocketIsFree`.

**Cost.** None.
