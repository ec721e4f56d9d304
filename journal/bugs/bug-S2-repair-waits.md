# S2: repair waited for ever, and a stalled stream was never dialled again

**Found by** model-run checks of hosts, and of real hosts' habits. `explain` said "in step" throughout.

| How it showed | Cause | Fix |
|---|---|---|
| A stream stalled but answered pings, or a host ended each replay at 1,000 events | A second connection saw newer events, and nothing acted on that | The stream itself is dialled again ([L10](bug-L10-late-host.md)). `requestCrawl` does the same after 15 s of silence |
| A host answered no pings, or took one subscription at a time | The only proof was a second connection with a pong | The same rule needs neither |
| One DID got no answer, and no account of its host was repaired | Repair waited for all of the host's events to settle | It waits for the account's own |
| A few such accounts filled their host's buffer | Their events wait for an answer without end | Only as in the next row. Giving up on them was [undone](bug-N01-giving-up-on-a-did.md), so with no server that answers this stays open |
| A replica failed for one DID, or a stand-in was down | The last directory's error replaced an earlier answer | An answer stands. The feed's server is asked if no other answers |
| One page of a list failed | It was tried for ever, and earlier pages were acted on only at the end | After 30 s the sweep ends with what it has, and is soon repeated |

**Rejected.** Giving up on a DID whenever the change feed is current: in an outage of lookups alone, every new account would lose its commits.

**A case that does not hold.** `95StandInIsDownAndOneDIDIsUnknown` wants the cursor past the unknown DID's event as soon as the neighbours are repaired. They now are within
that event's documented 30 s, and its control fails in the same way. `TestOneDirectoryThatFailsDoesNotUndoAnothersAnswer` shows the fix. The other nine hold.

A model-run check by another author confirmed this. With the fix, the case and its control each fail only in that the cursor has not passed 5 s after the repairs. At afaf386 the control held only because its repairs waited out the 30 s as well.
That check found the replacement less strict: it tests one lookup, and neither a repair nor the cursor. `TestAnUnknownDIDHoldsNoHostWhileAStandInIsDown` (regress/edge) adds both on the program, and at afaf386 its cursor never passes. Of the case's three repairs it has the gap; the other two held in the case itself.

**Cost.** While `--plc-url` fails, its lookups go to `--plc-feed-url`.

**Tests.** That one, `TestAStalledStreamIsDialledAgain`, `TestAHostThatTakesOneSubscriptionIsRepaired`, `TestABarrierWaitsOnlyForItsOwnAccount`,
`TestAPageThatFailsHoldsBackNoEarlierOne`.
