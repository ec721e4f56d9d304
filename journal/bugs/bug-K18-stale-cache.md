# K18: a stale cache, or a clock that was ahead, let an old host be relayed

**Found by** a model-run reading of the manual's caveats.

**How it showed.** A cache before the directory answered with the old host over a minute after a move. The answer was stored, and that host relayed. With a clock over an hour ahead, a new relay read none of the feed's past, so nothing contradicted such an answer.

**Cause.** The feed's word outranked lookups for one or two minutes only. The feed's start went by our clock, if the directory could not be asked for the time just then.

**Fix.** The word is kept for one or two hours of log time (`accounts/changes.go`), which matches the hour that a new relay reads. It is forgotten when the feed is seen to go back, so that lookups can correct what the directory has lost.
Once the start has been found, it is held against the directory's `Date`, and found again if our clock was ahead.

**Failed.** Believing any `Date` sent the search to the feed's start when that header was wrong. It now counts only if the feed has nothing later.

**Rejected.** A day: a new relay would first have to read a day of the feed, at 1.45 requests a second.

**Cost.** Format 5. A row for each change of the last two hours. Lookups correct a feed without seqs after up to two hours, not two minutes, where it has never shown an account's second operation, or has lost one unseen.

**What it broke (Q67).** A model-run check of the fix found two faults. A feed without seqs was never seen to go back, so a move that it had lost stood for an hour. A page that lacks an entry which it has shown, and has a later one, now counts as that, once in ten minutes (`TestAFeedWithoutSeqsIsSeenToGoBack`). A leader knows only the last 500 entries, and only those that it has read itself.
With `--directory-outage=flow` and only the feed away, an account that had changed within the hour could not move. There a lookup counts again after a minute (`TestUnderFlowALookupShowsAMoveWhileTheFeedIsAway`).

**What remains.** P3 asks for a cache under an hour stale. Beyond any such limit, nothing tells a stale answer from an operation that the feed has missed.

**Tests.** `TestCachedLookupDoesNotHideAnUnknownAccountsMove`, `TestAClockThatIsAheadSkipsNothingAtTheFirstStart`, `TestLookupsCorrectAChangeThatTheDirectoryHasLost`.

**A case that does not hold.** The check's case for a feed without seqs gives a new operation the CID of the lost one, which no directory can do. With distinct CIDs it holds.
