# M36: the objects that a stopped copy had left were never erased, shown or expired

**Found by** a model-run check of the fix of K3.

**How it showed.** A drill had shared the bucket for a while. An hour later a redaction said "erased", while the drill's segment still had the record.

**Cause.** An object whose id was above the state's last was never named as garbage, and a copy that jumped later has only such ids.

**Fix.** They are offered to the leader like any other file that the state does not know. It shows them as `Unknown`, and keeps them until the window has passed their events, or a redaction is erased.

A command that disowns their ids would have reused the rule for jumps. But this history would then issue the ids that the copy issues next.

**Cost.** Each sweep of the whole bucket reads their indexes.

**Tests.** `TestAnObjectOfALaterHistoryIsOfferedToTheLeader` and `TestWhatALaterHistoryHasLeftInTheArchiveExpiresAndIsErased` fail without the fix.
