# N36: a confirmed `skip-lost` was forgotten at a restart or a change of leader

**Found by** a model-run check of the operator's tools, on afaf386.

**How it showed.** The command said "gave up", the node restarted within the stores' back-off, and rewriting stayed stopped at the same row `Lost`.

**Cause.** The decision was kept in the leader's memory.

**Fix.** From version 5 it is committed before the command returns. It is cleared once a new segment has passed its end, so that it cannot cover a later loss.

**Cost.** Version 5. The state holds one range: if a second is given up before the first is written, the first shows again.

**Test.** `TestWhatIsGivenUpStaysSoThroughARestart` (test/regress/stores).
