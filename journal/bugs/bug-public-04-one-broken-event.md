# public/04: one event that a host could not replay cut the host off

**Found by** a model-run check of public bug reports. One host program ends a replay at a frame that it cannot build, or fails the whole page that has it.

**Cause.** The reader asked for the same cursor for ever.

**Fix.** After a minute of connections that the host cuts with no progress, the reader searches the next 100,000 seqs for the lowest cursor that works (`stream/detour.go`). It then tries its own cursor and that one in turn, and goes on only if the first is cut and the second brings the same event, eight times in a row. A new epoch has the host's list compared. If the event lies in the [overlap](../resuming-a-stream.md), a shorter one is tried after three cuts.

**Rejected.** To go on from the first cursor that brings an event, or stays open. A host whose store is down for some minutes still sends live events, and would lose its whole backlog. So if the broken event is the host's newest, the host stays offline until it has another.

**What failed.** The shorter overlap at first counted as all that the host would give. A host that refuses a second connection with an error frame then hid a reset: `TestAResetIsSeenOverOneBusySubscriptionThatHasReplayed` showed it.

One confirmation was too few. In a model-run check a proxy cut 85% of all connections, and 2 of 120 such hosts lost commits to a `#sync`. `TestAHostThatCutsConnectionsAtRandomLosesNothing` shows that.

**Cost.** A host that cuts every connection gets eight dials in each pause, where it got one.

**Tests.** `TestOneEventThatCannotBeReplayedCostsOnlyItself`, `TestAHostThatCanSendOnlyLiveEventsForAWhileLosesNothing`, and 1,500 seeded hosts in `stream/detour_test.go`.
