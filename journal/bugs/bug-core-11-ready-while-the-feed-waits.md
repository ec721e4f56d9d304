# core/11: `/readyz` was 200 while the whole feed waited

**Found by** a model-run check of the core.

**How it showed.** No event came for 40 s, and `/readyz` said yes: when every lookup failed at a directory with no change feed, when no store could be reached, and when stores had no inodes.

**Cause.** Neither of the first two was on health's list of stops. A store cleared `Full` by its free bytes alone.

**Fix.** Both are on the [one list](bug-feeds-05-no-halt-notice.md). Failing lookups are a halt where every event needs one. After a write has found no room, a store stays full until a probe has written a new file, which covers quotas too.

**Cost.** A store that has free bytes and takes no file tries one a few times a second.

**Tests.** `TestEverySignShowsThatAllEventsWaitForLookups` and `TestEverySignShowsThatNoStoreIsReached` (regress/leader), `TestADiskWithFreeBytesAndNoInodesStaysFull` (store/disk).
