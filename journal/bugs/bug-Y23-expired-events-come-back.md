# Y23: a host that widens its replay window has its dropped backlog relayed

**Found by** a model-run check of the fixes for hosts' streams.

**How it showed.** A host's backlog of 20 commits was dropped, and one live commit gave a cursor, which then expired. The host restarted with a wider window, and wrote before the relay was back. All 20 went out, in 2 of 2 runs, and in neither of 2 before the fix for [U3](bug-U3-reset-at-a-quiet-host.md).

**Cause.** That fix assumes that expired events do not come back, but the reference PDS keeps them and only filters by age. `ExpiredDigest` has replaced the cursor's digest, so the very same event counts as a new stream, which is read from its oldest.

**A second part,** which is older. U3 is not mended for a host that replays from the cursor, not after it. Its first frame has the cursor's seq, so `MayBeReplaced` is false and `atCursor` joins the new stream. The first commits become a `#sync`.

**No fix was tried.** U3's fix stays, because the loss that it mends is worse: that takes only a reset at a quiet host, and valid commits never reach consumers.
A fix might count the stream as new only if the event at the cursor was made after the expiry was seen. The same rule could judge a first frame at the cursor.

**Tests,** expected to fail: `TestADroppedBacklogStaysDroppedWhenItsHostWidensItsWindow` (ingest) and `TestAResetIsSeenAtAQuietHostThatReplaysFromTheCursor` (ingest/stream).

**Fixed** since, as [a position is a seq](../positions-are-seqs.md#an-expired-cursor).
