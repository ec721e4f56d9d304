# t-core/07: a hung read on the leader stopped that node's hosts, long after another led

**Found by** a model-run check of the core.

**How it showed.** Reads of the leader's account files hung. Another led within 2 s, but the former leader's hosts waited for as long as the read.

**Cause.** A call to the node's own address ran in the caller's goroutine, so the end of the term could not end it.

**Fix.** Every call to the leader that stays within the node has its own goroutine. Half a second after it was cancelled it is left behind, and made again to the next leader.

**Cost.** A goroutine for each such call.

**Test.** `TestACallThatHangsInThisNodeGoesToTheNextLeader` (control).
