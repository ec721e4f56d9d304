# chains/05, 06: many #identity events stop a host, and moves take minutes

**Found by** a model-run check in `finds-0.8/chains`.

**How it showed.** After 70,000 `#identity` events a host was read at 100 events a second. And 5,000 accounts that moved in, as the reference PDS announces that, took two minutes.

**Cause.** Each `#identity` owed a lookup, which counted against the host's room for waiting events. The `#sync` of a move has the former key, and the commits behind it waited for a lookup in that same slow line.

**Fix.** An `#identity` owes no lookup while the change feed keeps that `did:plc` current. An event that fails with the key of a later commit is set aside once the stored identity has stood for 2 s after it. The first try left out those 2 s, and `TestTheOldKeyDoesNotDisproveANewOneBeforeTheDirectoryIsAsked` showed that it refused a new key's commit.

**Test.** `TestIdentityEventsPauseNoHost` and `TestAnOldKeysEventsHoldUpNoLaterOnesForLong`. `TestAnIdentityEventPromptsOneLookupUnlessTheChangeFeedHasTheNews` replaces a test that demanded the lookup. Both cases hold. So does the first with 800,000 accounts. With 50,000 moves the last commit came after 41 s, on a busy machine, where the case allows 35 s for 5,000.
