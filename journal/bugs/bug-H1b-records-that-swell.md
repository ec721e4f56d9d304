# H1b: valid records became `{}` on the records feeds

**Found by** a model-run review of the fix of [H1](bug-H1-memory-of-strangers.md), which caused it.

**How it showed.** A record with a list of 11,000 flags or more, such as a game's board, came as `{}` with a note. The reference PDS takes 166,000, and afaf386 gave them whole.

**Cause.** H1 bounded an edge's memory by bounding each record's JSON: three times its CBOR, and 32 KiB for the commit. `false,` is six times its byte.

**Fix.** The spare is 2 MiB for each commit, twice what the reference PDS takes in one request. The bound on memory moved to where the memory is: a block of records ends once it has 4 MiB, and the next begins within the same frames. That also closes a hole of afaf386, where 1 MB of commits that each wrote one record to many paths became one block of tens of MB. A host is charged for the swelling as for repeats, so it cannot delay consumers by more than its pace allows.

**What was not built.** Rendering only the records that some consumer wants would give every record whole, but a stranger can be that consumer, and one commit may then be 55 MB. Cutting the frames beforehand, by an estimate, would read every record twice.

**Cost.** Ingest walks each commit's records once. JSON beyond the limit is still `{}` with a note.

**Tests.** `TestRecordsThatSwellComeWholeFromAnyCursor` (role/edge), `TestABlockOfRecordsIsBoundedByWhatItBecomes` (edge/render), `TestAHostPaysForRecordsThatSwell` and `TestARecordThatSwellsGetsANote` (atproto/jetstream).
