# G38: a member that started cut off stopped all expiry in the bucket

**Found by** a model-run check of the fix for [K21](bug-K21-lost-relay.md), which caused it.

**How it showed.** A member had missed a jump, and reached the bucket but no peer. Nothing expired there, and health was `ok`. Once it was removed, it counted as a rival.

**Cause.** It asked through the lease every 2 s without end, and each question began the stores' 16 s of watching again.

**Fix.** The answer to a member names it, and so does that to a removed one, which the view now lists. A node that has seen that, and knows that the history runs, waits without asking (`outside/archive/ask.go`). It leaves another member's answer for one look, or two could overwrite each other's for ever.

To let a member's question count as no change was not used: it could hide a rival's claim from a store.

**Cost.** None.

**Test.** `TestMembersThatAreCutOffWaitWithoutStoppingExpiry` (outside/archive) fails without the fix.
