# B1: a member that had missed a jump passed for a rival

**Found by** a reading of [the lease](bug-K3-lease.md). It was shown in a unit test only.

**How it showed.** A store with a sequencer is down through a jump, and starts while it reaches the bucket but no peer. It [asks](bug-K21-lost-relay.md) whether the later history runs. After 12 s its own cluster warned of another relay, and deleted and erased nothing for an hour.

**Cause.** Every question counted as a rival's sign.

**Fix.** The question names its node. That of a member which is down is answered, and holds up deletions only while it is asked.

**Cost.** None. **Test.** `TestAMemberThatMissedAJumpAndReachesOnlyTheBucketIsNoRival` (outside/archive) fails without the fix.
