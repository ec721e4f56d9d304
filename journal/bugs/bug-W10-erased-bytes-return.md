# W10: redacted bytes returned after "erased"

**Found by** a model-run check of the stores, at afaf386.

**A late upload.** A PUT that the relay had given up on was applied after the erasure's sweep. A store's next request counted as proof that no upload was under way.
A store now notes each write that was sent whole and got no answer, or only a gateway's. For a minute after that its requests do not count. The file `uploading` tells the next process of an upload that a kill has cut short. After an erasure the bucket is swept again a minute later, and then at doubling pauses.

That is a bound, and no proof. So three fences were tried on SeaweedFS 4.18, with and without versioning. Each request was held once before the server, and once in the middle of its body.

| Fence | Result |
|---|---|
| A multipart upload, which the sweep aborts | A part that was under way was accepted after the abort, and stayed where no listing of uploads showed it |
| `If-Match` on a placeholder, which the sweep deletes | It held. Not used: it writes other bytes under a live segment's name, so one false `NoSuchKey` in the server could replace the only copy |
| `If-None-Match`, and an empty object in the retired segment's place | It held, and is used. Only retired names get other bytes |

A store finds out with its stamp whether the server honours that condition. If so it only creates objects, and the state remembers each upload that did not succeed at the first try, until its seqs expire. Every full sweep *plugs* those that are retired. Sweeps leave a plug until its seqs expire, and purge the versions under it. At first the plugs came before the purge, so a bucket that was over its quota never got room for them (`TestABucketThatTakesNoPlugUntilItHasRoomIsPurgedFirst`).

The minute's wait stays for all servers. It used to begin anew with each unanswered upload, so a bucket that dropped one a minute kept every erasure from ending. Now only the uploads from before the erasure count.

**What stays open.** On a server without conditional writes, an upload that is over a minute late is in the bucket until the next sweep. Nothing that a client sends later can undo a plain write that it cannot see yet. The same holds for the plain write that mends a damaged object.

**A paused ingest node** woke, and stored its voided batches and the events that it had judged before the redaction.
It now learns the count of redactions with each session. If that has risen since it began reading, it drops all that is on its way and reads its hosts again from their cursors. A store also refuses to begin an extent that its plan has dropped, which the old session could still ask for.

**Cost.** An erasure can take two minutes longer. Each upload takes one more entry in the Raft log. An ingest node that loses its session after a redaction dials its hosts again, once.

**Tests.** `TestAnUploadThatArrivesAfterTheErasureIsRefused`, `TestWithoutConditionsAnUploadThatIsOverAMinuteLateOutlivesTheErasure` (expected to fail), `TestAnErasureWaitsForAnUploadThatGotNoAnswer`, `TestAnErasureWaitsForTheUploadOfAKilledStore` and `TestAnIngestNodeThatWakesStoresNothingThatWasErased` (test/regress/stores). `TestLaterUploadsThatGetNoAnswerHoldUpNoErasure` (sequencer/upkeep), and `TestContractOnSeaweedFS`.

This was later [replaced](../histories-and-erasure.md).
