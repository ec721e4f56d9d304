# t-core/05, t-ops/05: an edge goes by its own --retention

**Found by** a model-run check of the core (`t-core`), and one of the operator's tools (`t-ops`), at 04992419.

**How it showed.** With a retention of under nine hours at the voters, and the default at an edge, a quiet filter's cursor was refused though it had missed nothing.

**Cause.** The edge reported a quiet span only once it was an eighth of its own flag. Ingest aged the hosts' use of the disk by its own flag too.

**Fix.** Both take the voters' retention from the view.

**Test.** `TestAQuietFilterResumesAtAnEdgeThatWasNotToldTheRetention`.
