# N21: one failed page had the directory read from its beginning

**Found by** a model-run check of clients and connectors.

**How it showed.** With a second `--plc-url` that was down, one 502 just after the place had been found by time sent the relay to `after=0`. The feed halted for as long as the whole directory took, and ancient operations moved accounts back to hosts that they had left.

**Cause.** One field stood for two things: the place to go back to when a source is left, and whether a cursor has been saved. Finding the place cleared it, to force a save.

**Fix.** They are two fields.

The same check halted the feed with one operation whose `createdAt` had the zone `+0000`. A feed with seqs needs times only to find its place, so such an operation now counts, and the search passes over it. At first the search took it for a new one, so an ancient one had the whole directory read (N63).
A line that names no DID still holds the feed: it may be anyone's move.

**Cost.** None. **Tests.** `TestOneFailedPageDoesNotSendTheSearchBackToTheStart` and `TestAnUnreadableTimeHoldsUpNoFeedWithSeqs`, which fail without the fixes.
