# M35: an ingest node wrote a redacted record to the stores after "erased"

**Found by** a model-run check of the fix for [W10](bug-W10-erased-bytes-return.md).

**How it showed.** The node was cut off from the stores, but not from the leader. When the network healed, it stored a batch from before the redaction. Full stores did the same.

**Cause.** The erasure covered only the extents that had been issued by the time of the redaction, and only bytes that a store had. An event could be anywhere in an ingest node by then: in a batch, being verified, or waiting for a lookup.

**Fix.** An event enters a batch only if the sequencer's word on its account is newer than the last redaction, and is otherwise asked about again (`ingest/triage/redactions.go`). Each node reports when the batches from before that are committed. The erasure waits for all that are up, and then covers every extent that has been issued.

| Option | Why not |
|---|---|
| End the sessions at a redaction, which drops all that is on its way | Every host would be dialled again for each redaction |
| Wait for every event that was read before it | One DID for which the directory fails would hold up all erasures |
| Refuse the redacted DIDs by their list | The list does not say which have been restored since |

The count that events are held against rises at most every 2 s. Otherwise `hosts redact`, which makes ten redactions a second, could outdate each answer before it came.

**Cost.** Version 5. The events that are on their way at a redaction wait for one more round trip to the leader. An erasure waits while an ingest node cannot store a batch, and the status names that node.

**Tests.** `TestAnErasureWaitsForABatchThatNoStoreHasTakenYet` (test/regress/stores), `TestAnErasureCoversTheExtentsThatIngestBeginsUntilItIsClear` (sequencer/upkeep), and `ingest/triage/takedown_test.go`. The case holds.
