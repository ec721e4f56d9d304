# The shelf: storing what is set aside

**The problem.** An event that the directory did not bear out was forgotten but for its seq. If the directory confirmed it later, its host had to send it again: on a second connection, or by setting the whole host back. That bred [late confirmation](bugs/bug-chains-12-set-aside-commits-are-lost.md), [a move to a silent host](bugs/bug-V20-moved-accounts-off-the-feed.md) and [a stop](bugs/bug-0.8-chains-01-new-keys-stop-the-host.md). Storing the frames had been refused, since strangers could fill the stores. Hosts have had shares of the disk since.

**The design,** from version 9.

- The frame goes into the payload of a batch, no later than the cursor that passes it. The state keeps a row for it among the account's parked commits, and pins its extent. So erasure, restores and a lack of room treat it as they treat those.
- The account needs no row, so an unknown account's frames are kept too. The host's span of unkept revs, which could set it back for any account, is now widened only by what found no room.
- It comes back only through ingest, in the place of a second reading, and is verified there as any event is. No rule of the order changed.
- Ingest still follows only 1,024 accounts of a host. For the others the state *recalls* the frames, when a commit is parked behind them or a resync would pass them.
- After ten minutes the leader moves the frames into an extent of their own. Otherwise one frame a minute would keep every extent for days.

| Weighed | Why not |
|---|---|
| The frames in the Raft log and the state | Erasure reaches neither the log nor a backup |
| The state verifies the signature, and releases the frame itself | It would repeat all of ingest's rules on order, statuses and early events, beside the second connection that the overflow still needs |
| The state refuses what is over the bound | The bytes would be on the disk by then, and a lost receipt would hide the hole. The reader hears that the shelf is full, and overshoots by what is in flight |
| Rows by account, seq and host | Two strangers could make each row of one cost a scan of the other's 65,536 |

**What failed.** The first recall restarted the host's reader, through the rest that follows a reading. Each restart began the other accounts' wait for the stream anew. Of 100 accounts beyond the 1,024, 24 to 56 were still behind after five minutes. Now the recall is numbered, and goes to the running reader. Until that has confirmed the number, the state holds the account's statuses back, and no change from ingest replaces the run.

**Cost.**

- An event that is set aside and then confirmed is written twice. One that is never confirmed is now written, and charged to its host.
- Each erasure copies all shelves once.
- While the copies without a receipt exceed half of the waiting buffer, a refused frame is not stored.

**Left.** Beyond the shelf's bounds the old ways remain, with their reach. A run is still given up when its host's stream is reset, though its frames are at hand: its place among the new stream's events is unknown.

**Tests.** `TestCommitsThatAreConfirmedLateNeedNoHelpFromTheirHost` has a host that has forgotten the commits, and is 200,000 seqs on. It cuts the power under 1,124 accounts, or waits three hours. It fails without the shelf. `TestAnErasureFindsFramesThatAreSetAsideAndSparesOthers` and `TestAShelvedCommitIsVerifiedWhenItComesBack` cover the rest. The accounts' simulation shelves nine frames in ten.
