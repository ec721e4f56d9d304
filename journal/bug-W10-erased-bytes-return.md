# W10: redacted bytes returned after "erased"

**Found by** a model-run check of the stores, at afaf386.

**A late upload.** A PUT that the relay had given up on was applied after the erasure's sweep. A store's next request counted as proof that no upload was under way.
A store now notes each write that was sent whole and got no answer, or only a gateway's. For a minute after that its requests do not count. The file `uploading` tells the next process of an upload that a kill has cut short. After an erasure the bucket is swept again a minute later, and then at doubling pauses.

That is a bound, and no proof: only a conditional write could fence an upload, and not every server has one. An upload that arrives later is in the bucket until the next sweep. That stays open, as `TestAnUploadThatIsOverAMinuteLateOutlivesTheErasure` shows.

**A paused ingest node** woke, and stored its voided batches and the events that it had judged before the redaction.
It now learns the count of redactions with each session. If that has risen since it began reading, it drops all that is on its way and reads its hosts again from their cursors. A store also refuses to begin an extent that its plan has dropped, which the old session could still ask for.

**Cost.** An erasure can take a minute longer. An ingest node that loses its session after a redaction dials its hosts again, once.

**Tests.** `TestAnErasureWaitsForAnUploadThatGotNoAnswer`, `TestAnErasureWaitsForTheUploadOfAKilledStore` and `TestAnIngestNodeThatWakesStoresNothingThatWasErased` (test/regress/stores).
