# J1: one large batch wedged a small store

**Found by** a model-run check of the fix for [K34](bug-K34-workspace-taken.md), with `--max-disk 16MiB`. A burst of commits of 1.9 MB showed it again at 7.5 MB, but not at seven sizes from 9 MB to 16 MiB: it needs the store to fill before the batch is rewritten.

**How it showed.** With no fault and a working bucket, the store stayed full with "cannot rewrite", until its events expired.

**Cause.** A batch is one record, of up to 2 MiB and one frame, and is rewritten whole. The workspace is an eighth of the room, whatever the store has taken.

**Fix.** While a store has a record that is too large for its workspace, that grows by what it lacks (`store/disk/large.go`). A record is admitted only with that room. If even an empty store lacks it, the record is taken all the same, and health says that the store is too small until it has been rewritten or has expired. At a start the store finds such records by their headers.

Refusing such a record was tried. It stops the feed for good where expiry or compression would have freed the store. A fixed floor for the workspace would have made every store under 8 MB useless, whatever its traffic. Smaller batches do not help with one large frame.

**Cost.** A store under about 170 MB can be full sooner, by up to one batch.

**Tests.** `TestASmallStoreKeepsRoomToRewriteItsLargestRecord` (store/disk) fails without the fix. `TestAStoreThatIsTooSmallToRewriteARecordSaysSo`.

The rest was fixed with [K34](bug-K34-workspace-taken.md#the-rest-of-it-and-j1).
