# store/06: `redact` never ended if the bucket denied deletes

**Found by** a model-run check of the stores. It still ran after 120 s and 69 denials.

**Cause.** A sweep that failed sent the leader no outcome, and only an outcome makes an erasure `Unerasable`.

**Fix.** A sweep that is denied anything, also its listing, reports that. Other errors may pass, so the command goes on waiting and shows them.

**Test.** `TestARedactionFailsIfTheBucketDeniesDeletes` (regress/stores).
