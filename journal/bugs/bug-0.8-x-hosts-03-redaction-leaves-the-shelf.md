# A host's redaction left its shelf

**Found by** a model-run check of the fixes (`x-hosts`). It came with [the shelf](../the-shelf.md), and was never released.

**How it showed.** A host sent a commit for an account that is made up, is elsewhere, or could not be looked up. `hosts redact` said "erased", and the record was still in an extent.

**Cause.** Shelves were cleared by DID, for the accounts on the host. The erasure copied the rest to a new extent. A host with no accounts got no redaction at all.

**Fix.** A redaction that names a host drops every frame on its shelf, also when a restore repeats it. From version 9 it is made, and is a ruling, even if it has no accounts.

**Cost.** If the host has a shelf, the state scans the keys of all parked commits once. A host with no accounts now costs an erasure.

**Left,** by reading. A file that is `Unknown` after a restore is searched by DID, so such a frame stays in it until the file goes.

**Tests.** `TestAHostsRedactionErasesWhatItHasSetAside`, which is the check's case, and `TestARestoreRepeatsTheErasureOfAHostsShelf`, with 30 accounts.
