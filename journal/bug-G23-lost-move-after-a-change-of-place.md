# G23: a move that the directory had lost stayed in force after a restart or a change of server

**Found by** a model-run check of the fixes for [W7](bug-W7-old-host-after-move.md) and Q67. afaf386 did the same.

**How it showed.** The directory lost a move, and the relay went on at a stand-in, at a new `--plc-url`, or after its own restart. The host of the lost move was relayed, and the right one refused.

**Cause.** A loss was seen only against what one reader remembered of one server.

**Fix.** A directory that has lost operations has lost the last. So a server that takes over owes the operation that was emitted last, which the cursor names by its time. If it reaches its end without that one, it has gone back.

**Rejected.** Assuming a loss whenever the place is found by time: each failed poll beside a stand-in would cost a lookup for every account resolved in the last hour, and a stand-in's second turn would still go unchecked.

**Cost.** Those lookups, at a mirror that gives operations other times than their directory does.

**Test.** `TestALostOperationIsMissedHoweverThePlaceIsFound`, which also demands no alarm when nothing is lost.
