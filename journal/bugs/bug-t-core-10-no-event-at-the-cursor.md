# t-core/10: a reset went unseen if the new stream had no event at the old cursor

**Found by** a model-run check of the core.

**How it showed.** A host went back to a backup and wrote past the relay's cursor, and the new event at that seq was erased. Ten valid commits became one `#sync`.

**Cause.** A stream that went on without repeating our last event counted as ours, since hosts erase a deleted account's events.

**Fix.** The reader still goes on, and a second connection glances at the 1,000 seqs before the cursor. A commit there that is newer than all that was read shows a new stream, which is then read from its start. To hang up and ask first was rejected, since a host that replays nothing would lose its live events.

**Elsewhere.** The glance at a silent host began at its oldest event, and would not reach the new ones of a large, restored host. Every second one now begins near the cursor.

**Left.** If the host takes only one connection, or the reader dies within that moment, a `#sync` still stands in.

**Cost.** One more dial for each connection on which a host does not repeat the last event.

**Test.** `TestAResetIsSeenThoughTheNewStreamHasNoEventAtTheCursor` fails without the fix.

**Second fix.** A glance that the host refuses is made when repair has its only connection replaced, which on a quiet host comes before any `#sync`. That leaves the host unread for up to two seconds more.

**What failed.** The first version hung up at once, if the connection had begun with an event that was dated before it. A model-run check gave a host that replays nothing a slow clock, and it lost 91 of 203 commits in a loop of hang-ups. `TestTheOnlySubscriptionOfAHostThatReplaysNothingIsKept` guards that.

**Third fix.** Repair asks ingest before each resync (`ingest/retracing.go`). If a glance is still owed, and the host has once repeated our last event to this reader, its only connection is ended for the glance then, once an hour at most. `TestAResetIsSeenOverOneBusySubscriptionThatHasReplayed` fails without it.

**The same mistake elsewhere.** At any host, a commit that was parked before the glance let a resync overtake the new reading, if that was long. Resyncs now wait until it is back where it was, or brings nothing for 15 s. `TestNoSyncOvertakesTheReadingOfANewStream` had 1 of 4 commits before.

**A model-run test of that fix** found these.

| Fault | Fix |
|---|---|
| New: a host that went on with the very next seq was also taken to replay. One that does not lost 8 of 876 commits in the hang-up | Only a repeated event counts: `TestAGapEndsNoSubscriptionOfAHostThatReplaysNothing` |
| New: the wait ended only when repair asked. After a later reset it stopped a busy host's resyncs | Each round reviews it: `TestAGapIsMendedAfterAResetThatFollowsAnOwedGlance` |
| `OutdatedCursor` at cursor 0, as from any old reference PDS, began a second epoch and so ended the wait | It goes by the cursor |
| A resync overtook a glance that was under way | It waits for that too, for up to 50 s |
| A glance that was cut after 4 s, or got only an error frame, counted as no reset | The first goes on, and the second is owed |

**Cost.** While a new stream is read, the host's resyncs wait for up to 30 minutes.

**Open.** A host that has repeated no event to this reader still gets the `#sync`: `TestAResetWithNoEventAtTheCursorIsSeenOverOneBusySubscription`. On its one connection it looks just like a host that replays nothing. Only a hang-up tells them apart, and both attempts at that lost the second kind's commits. A glance between two connections also reads for only a second, which may not reach the cursor.

**Look-backs that never ended.** A model-run check of the last fix found it. A host that replays nothing, reconnects every 10 s and is slow with a second connection always had a look-back under way, and so never got a resync. A run of look-backs now holds resyncs for a minute in all. After that a `#sync` may overtake one, as it always could before. `TestEndlessLookBacksPutNoResyncOffForGood` fails without this.
