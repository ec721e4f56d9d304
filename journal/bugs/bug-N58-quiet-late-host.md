# N58: a quiet, late host still lost commits

**Found by** a model-run check of the fix for [L10](bug-L10-late-host.md).

**How it showed.** A host that was steadily 13 or 50 s late lost its next commit to a `#sync`, after a restart of the relay or if its clock was fast.

**Cause.** Its lag lived in its reader's memory, and a quiet host gives a new reader nothing to measure. A cap on the wait also threw away a lag that a fast clock had made negative.

**Fix.** The leader stores a host's lag when that changes by over 5 s, and a new reader starts from it. The cap applies only beyond 12 hours.

**Cost.** A host's row has one more field, from format 5 on.

**Tests.** `TestAQuietHostsLagOutlastsARestart`, `TestCatchUp`.
