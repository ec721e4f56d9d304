# N56: new limits refused honest peers

**Found by** a model-run check of [H1](bug-H1-memory-of-strangers.md)'s fix, which caused both.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| Of 30 consumers that each sent a filter of 10,000 DIDs at 1 Mbit/s, 10 were cut | The oldest gave way after 2 s, though it was sending | The grace begins again with each 24 KiB | `TestOneThatKeepsMovingKeepsItsPlace` (system/places) |
| A host that lists 5,200 accounts on one page was never swept | A page could have 5,000 | It may have as many as its bytes would hold of real entries, and is compared a thousand at a time | `TestAPageIsBoundedInEntries` (outside/outbound) |
