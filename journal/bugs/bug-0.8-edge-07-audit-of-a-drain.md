# edge/07: the audit lists an undone drain as a drain

**Found by** a model-run check, in `finds-0.8/edge`.

**How it showed.** The two rows differed only in their times.

**Cause.** A row has the request's URL, and `undo` is in its body.

**Fix.** The routes whose bodies change their meaning record those fields: a drain, a cleared limit, and the disconnect of one consumer.

**Test.** `TestTheAuditTellsAChangeFromItsReversal`. The case holds.
