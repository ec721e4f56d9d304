# A flag that was left out dropped kept records (backfill/02, ops/03)

**Found by** a model-run check of backfills, and one of the operator's tools.

**How it showed.** Nodes had different `--keep-records`. One restarted without the flag, or was late for a restore, and its collections were deleted within seconds. Those of hosts that had gone never came back.

**Cause.** `chooseScopes` computed the collections anew from the flags of the nodes that it heard. Absence counted as an order.

**Fix.** The state stores each member's last wish. `KeepWishes.Grant` drops a pattern only when a member *changes* its wish, to `none` or to a list that no longer has it, and only while no member is down or awaited. Below version 7 the leader keeps the wishes in memory. With nothing remembered, as just after the upgrade, it narrows only if every member has a flag.

The union of the remembered wishes alone was not enough: removing or replacing the one node that had asked would still have dropped its collection.

**Elsewhere.** The other places that drop kept records are a lost file and a restore (see the entries of kept/03 and ops/01), and stores that are so full that the feed would stop.

**Test.** `TestOnlyNoneDropsWhatANodeHasAskedFor` in `test/regress/backfill` failed on 1879d136 with `CollectionNotKept`. `TestOnlyAnOrderDropsAPattern` has the rule's cases. The three cases of the finds hold.

**Cost.** A collection whose node has been removed stays until some node is changed to `none`.
