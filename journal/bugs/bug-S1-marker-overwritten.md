# S1: the relay overwrote its bucket's marker, and stayed unhealthy

**Found by** model-run checks of the stores and of field reports, at afaf386.

**How it showed.** After one slow PUT of `driftwood.json`, or one false `NoSuchKey`, every node answered 503 and nothing more was archived.

**Cause.** Any store that did not find the marker wrote one with a new id, which the state then refused.

**Fix.** Once a segment is archived, the id is the state's. A node that finds no marker, or another id of its cluster, looks for the oldest and the newest archived segment. If both are there the prefix is the archive, and a store writes the right marker. That also mends a cluster that the old release has struck. Before the first upload a store claims a prefix only if a listing lacks the marker too.

**What was not used.** An id chosen by the leader and written by every store would be the same on every prefix, so a node with a mistyped `--archive` would look right. An id derived from the address has that fault for two servers with one bucket name.

**Cost.** If the marker and one of those segments are both lost for good, archiving waits until an operator writes the marker. Health gives its text.

**Tests.** `TestArchivingGoesOnAfterTheMarkerWasOverwritten` (test/regress/stores), and those of outside/archive. The three cases hold.
