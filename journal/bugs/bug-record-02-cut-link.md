# One cut link stopped backfills on every node (record/02)

**Found by** a model-run check of a record of clients' requests.

**How it showed.** With the link between two followers cut, no more records were kept.

**Cause.** The keeper sent each file to the roomiest store, and got the same one at each try.

**Fix.** It names the stores that it has failed to reach in the last 10 minutes, and the leader puts those last.

**Elsewhere.** Imports, merges and erasures write through the same function.

**Test.** `TestACutLinkBetweenTwoStoresStopsNoBackfill` failed on 1879d136. The find's case holds.

**Cost.** Such a cut still holds the records up for one try in each 10 minutes, and health does not show it.
