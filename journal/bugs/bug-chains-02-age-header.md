# chains/02: an `Age` header put the time an hour ahead

**Found by** a model-run check of the accounts' chains.

**How it showed.** The directory and the only host answered with the present `Date` and `Age: 3600`. They outvoted a right clock, so events and the seq were an hour ahead, and the next start waited for that hour.

**Cause.** `Age` was always added to `Date`. That is right for a cache that keeps the first date, and wrong for one that renews it. The answer does not say which it is.

**Fix.** The request says `no-cache`. After an aged answer it is repeated with a random query. If that is aged too, the time is `Date` or the sum, and counts only if the node's clock agrees with it. So a cache can bear a clock out, and never overrules it. Every reader of a server's time goes through `outbound.Date`.

To accept any clock between the two would have proved one that is half an hour wrong.

**Cost.** One more request behind a cache. A node with a wrong clock, whose every source is such a cache, waits for the clock to be set.

**Test.** `TestACachedAnswerNeverOverrulesTheClock` (outbound).
