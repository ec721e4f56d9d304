# N55: repair trusted an event's `time`

**Found by** a model-run check of the fix for [L10](bug-L10-late-host.md), which caused all but the first.

| How it showed | Cause | Fix |
|---|---|---|
| A late host that dates events as it sends them still lost commits | One `#identity` set the stream's clock to the present | Only commits move that clock |
| A host whose `time` is five hours behind its revs was not repaired | The earlier of the two was compared with the named rev | Revs are compared with revs |
| A very busy host with a slow clock waited for minutes | A live event was known by a pause of 50 ms before it | 1 ms is enough |
| A host that ends each connection after 1.5 s was not repaired (N56) | Silence counted only after 2 s on one connection | After one such connection, half a second does |

A stream that advanced with no commit for 30 s counted as silent, until [M22](bug-M22-run-of-notices.md).

**Test.** `TestCatchUp`.
