# core/09: removing a lost zone's nodes filled the other stores

**Found by** a model-run check of the core. Third copies took all but the margin, and in 3 of 8 runs the feed stopped.

The cause and the rule are those of [store/02](bug-store-02-lost-zone-fills-the-others.md). Besides, a store was given up to 4 GB to fetch at once, whatever its room. It is now given no further twin while it owes as much as it has to spare.

**Test.** `TestARemovedZonesCopiesTakeOnlyTheRoomThatIsToSpare` (plan).
