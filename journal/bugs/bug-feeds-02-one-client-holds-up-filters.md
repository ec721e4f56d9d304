# feeds/02: one slow client holds up everyone's updates

**Found by** a model-run check of the feeds.

**How it showed.** With 60 slow messages under way, another consumer's update waited, and 26 of 40 posts were skipped.

**Cause.** The inbox's places went in order of arrival, and the waiting stream ran on.

**Fix.** [The hold](bug-feeds-01-filter-updates-apply-late.md) ends the skip. `system/places` now serves the client that holds least, and one that holds more than a waiter gives way after the grace even if its bytes keep coming. A message that is cut short gets `UpdateTooSlow`, where the connection was cut with no word.

**Test.** `TestAClientThatHoldsMostGivesWayHoweverItMovesAndQueues`, which needs the new call and so was not run on the old code. `TestAStalledMessageGivesWayToOneThatInflates` now demands the error in place of a bare EOF.

**Cost.** Consumers that share an address with a slow one still wait behind it, and then get the error.
