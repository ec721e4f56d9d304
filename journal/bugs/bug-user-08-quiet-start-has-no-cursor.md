# user/08: a consumer that starts live has no cursor

**Found by** a model-run check of what apps do.

**How it showed.** The manual's sample lost three posts that were made while it reconnected, after a quiet start.

**Cause.** A cursor came only with a message.

**Fix.** Every stream that has progress messages begins a live start, or one at a time beyond the newest event, with a progress message. A stream with `kinds` gets none, since the released manual promises that and scripts read each payload as a commit: it takes its first cursor from one without. The first attempt sent it on the unfiltered `subscribeRepos` too. A consumer written from the released manual, that of the case for feeds/03, stopped at the unknown frame. So that stream keeps to the specification, and takes its first cursor from a shard.

**Test.** `TestALiveStartIsGivenItsCursor` and `TestTheFirstCursorOfAQuietStartMissesNothing`. The edge's test clients now demand that first message.

**Cost.** Consumers see one more message. Stock clients that ignore progress gain nothing.

**Its check** found a new bug in the fix. A relay with no event gave the least time cursor, so a client that went back 5 s had a seq, and got `FutureCursor`. An empty log's time is now three years later.
