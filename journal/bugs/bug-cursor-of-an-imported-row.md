# The live feed called an imported row's seq invalid

**Found by** a model-run check of clients.

**How it showed.** `subscribeEvents` at the last row of a quiet backfill got `InvalidRequest`. Jetstream's client plans again only at `CursorTooOld`.

**Cause.** Imported rows have seqs below 10^15, which were read as the whole feed's, and so lay in the future.

**Fix.** In the second version, such a cursor of 10^14 or more gets `CursorTooOld`, with advice. Imports are numbered by the clock, above that.

**Test.** A case of `TestTheSecondVersionRefusesBeforeTheUpgrade`.
