# K51: parked commits kept extents on full stores, or were let go for their room

**Found by** the project's own work on [room](../room.md), which left it.

**Cause.** One parked commit keeps its whole extent. When the room was wanted it was let go after 5 s, but each release from that extent began those anew.

**Fix.** The leader copies parked commits out of the extents whose room is wanted, as it does for an erasure. That begins while two thirds of the room are left, and whatever is being released. Fewer commits are let go, too.

Counting the 5 s from the parking was not used. It would drop valid commits just as their host releases them, to spare the feed some seconds.

**What is left.** An extent of the leader's holds only parked commits, and is not moved again. If those alone fill the stores, the feed waits until they are let go, 5 s after the last release.

**Cost.** On stores that are short of room, parked commits are written twice. An account whose host cannot mend its gap now waits out its hour there too, where lack of room had released it.
`TestAnAccountWithAGapCannotFillTheDisk` counted on that release, and hung in 3 of 10 runs. Its host now sends the missing commit at the end, and every other commit must come, in order.

**Tests.** `TestParkedCommitsAreMovedOutOfExtentsWhoseRoomIsWanted` (test/regress/stores). `TestParkedCommitsThatFillTheDiskAreReleasedWithoutTheirHost` (test/blackbox) demands the release.
