# M901: a new leader forgot a former store that was down, and called its events lost

**Found by** a model-run reading of the fix for [N47](bug-N47-former-stores-orphans.md), and then shown on the running program.

**How it showed.** After a restore, a node that had given up the role `store` had the only segment. It was killed, and the leader restarted. A consumer was told to skip the events, which replayed once the node was back.

**Cause.** Only its heartbeats said that the node had files, and a new leader had heard none.

**Fix.** The state marks such a node as `FormerStore`, for as long as it says that it stores bytes. The verdict of a loss, a drain, an erasure and a restore all go by that mark.

**What was not used.** Taking every node that a leader has not heard for a former store needs no state. But a dead edge would then keep real losses from being told, and damage from being given up.

**Cost.** Version 5. An erasure no longer waits for a dead node that has only the role `ingest` or `sequencer`.

**Test.** `TestANewLeaderWaitsForAFormerStoreThatIsDown` (test/regress/stores).
