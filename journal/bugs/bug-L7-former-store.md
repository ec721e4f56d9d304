# L7: a node that gave up the role `store` still counted as a copy

**Found by** model-run checks of the stores and of the operator's tools, at afaf386.

**How it showed.** Three nodes were restarted without the role, one at a time. The status showed no copy missing, and no event replayed. A redaction said "erased" while such a node kept the record.

**Cause.** `Node.Serves` did not look at the role, and the node never opened `extents/` again.

**Fix.** `Serves` needs the role; the state machine follows from version 5. A node that has an `extents/` folder opens it whatever its roles. It takes nothing new and counts as no copy, but answers reads and follows the plan. So its files are copied away, erased and deleted. An erasure waits for any node that stores bytes, or that is down and unknown to this leader.

**Why not refuse to start,** as the reports proposed: `--roles` is documented without that step, and a drained node can still have files that it must keep.

**Cost.** A former store asks for a plan twice a second until its empty folder is deleted. An erasure can wait for a dead node that was never a store.

**Tests.** `TestANodeThatGivesUpTheRoleHandsItsCopiesOverAndErasesThem` (test/regress/stores). The three cases hold.
