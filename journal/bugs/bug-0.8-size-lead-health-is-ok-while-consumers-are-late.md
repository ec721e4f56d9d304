# size/leads: health says `ok` while consumers are minutes late

**Found by** a model-run check, in `finds-0.8/size`. It was seen once, in size/01, and has no case.

**Cause.** An edge that is 30 s behind closes its consumers. With no readers its feed stops, and starts again at the head, so the edge is healthy. The consumers come back as replays, which health ignores.

**Fix.** For ten minutes after that, health warns while any consumer is not live. The edge stays ready, since new consumers are served at once. This mends the silence and not the delay.

**What failed.** Counting laggards missed a consumer that still waits for its first block.

**Cost.** In those ten minutes any replay keeps the warning up, and after them a late consumer shows only in `driftwood consumers`.

**Test.** `TestHealthTellsOfConsumersThatAnEdgeHasLeftBehind`.
