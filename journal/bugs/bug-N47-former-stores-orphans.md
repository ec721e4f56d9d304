# N47: after a restore, the events in a former store's newer files were called lost

**Found by** a model-run check of the fix for [L7](bug-L7-former-store.md).

**How it showed.** The restored node was started without `store`, beside a new store. It was up and had the segment, and consumers were told to skip it.

**Cause.** `Serves` says whether a copy can be counted on, and was also used for whether one can be read, and for whom to wait.

**Fix.** An orphan is read from any member that is up. Before anything is called lost or given up, the leader waits for each node that is a store or says that it stores bytes.

**Cost.** None.

**Test.** `TestAfterARestoreAFormerStoresNewerFilesAreRead` (test/regress/stores).
