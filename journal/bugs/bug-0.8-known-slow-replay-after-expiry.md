# A slow replay after an expired overlap gives a #sync (open)

**Found by** a model's reading, as [what was left](../resuming-a-stream.md#what-is-left) of the overlap.

**How it showed.** A host called the overlap outdated, and took a minute to begin its replay. Three valid commits became a `#sync`.

**Cause.** A replay has 90 s to begin only while the connection asks for an event that the relay has. After `OutdatedCursor` the next connection asks from the cursor itself, so its silence counted after 15 s.

**Tried.** A host that had called the overlap outdated owed a replay until its next event, as one does whose cursor has gone back. That is one line in `outdate`, and all three commits came. But every quiet host whose last events have expired looks the same for those 90 s, and its resyncs waited that long. `TestANewReaderOfAQuietHostWaitsOnceForItsLostCommit` allows 40 s, and `TestAHostThatHangsUpOnASecondSubscriptionIsRepaired` 90 s, so it was taken out.

**Left to try.** Wait only if the cursor itself is not called outdated too. That would meet the first test. The second has this very history, so it needs a choice between the commits and that time.

**Test.** `TestAHostThatCallsTheOverlapOutdatedMayTakeAMinuteToReplay` expects the bug.
