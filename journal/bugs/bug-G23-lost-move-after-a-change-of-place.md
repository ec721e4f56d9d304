# G23: a move that the directory had lost stayed in force after a restart or a change of server

**Found by** a model-run check of the fixes for [W7](bug-W7-old-host-after-move.md) and Q67. afaf386 did the same.

**How it showed.** The directory lost a move, and the relay went on at a stand-in, at a new `--plc-url`, or after its own restart. The host of the lost move was relayed, and the right one refused.

**Cause.** A loss was seen only against what one reader remembered of one server.

**Fix.** A directory that has lost operations has lost the last. So a server that takes over owes the operation that was emitted last, which the cursor names by its time. If it [passes that time](bug-Y21-late-replica.md) without that one, it has gone back.

**Rejected.** Assuming a loss whenever the place is found by time: each failed poll beside a stand-in would cost a lookup for every account resolved in the last hour, and a stand-in's second turn would still go unchecked.

**Cost.** Those lookups, at a mirror that gives operations other times than their directory does.

**Behind a cache.** The one lookup could get the lost document. The accounts that the feed had changed lately, and has not stated again, are now looked up 12 more times, at doubling pauses over 68 minutes. A new leader does not take that over.

**Left as it is.** If the lost operation created the DID, its only host goes on being relayed. A missing document never replaces a stored one, since that may pass.

In a cluster whose directory loses its last operation with no outage, the leader hands over while it waits for a newer one. The lost move stayed in force in all 6 logged runs in which the lead moved twice, and in neither of the 2 in which it moved once. The cause is not traced, and that case has no test of its own.

**Tests.** `TestALostOperationIsMissedHoweverThePlaceIsFound`, which also demands no alarm when nothing is lost, and `TestACacheHidesALostChangeOnlyUntilItExpires`.

What was left here was [fixed later](../doubting-the-directory.md).
