# Pieces in flight

An entry's pieces take their turn among a node's batches, and those wait for the directory. With one piece on its way, [each paid a whole poll](bugs/bug-0.8-user-05-records-trickle.md).

| Option | |
|---|---|
| A piece passes the batches at the fence, unless one has its account | Not built. A session's batches are numbered, and seal its extents in order, so it needs a new command and receipts out of turn. An account that keeps writing would still get one piece for each poll |
| A second session for pieces | The same, and pieces would lose their place among the account's commits |
| Larger pieces | Live events wait behind each at every consumer |
| **Many pieces on their way** | Only the sender changes, so it applies at version 8 too. No piece passes anything |

The sequencer takes a piece only in its turn, so those behind a refused one are refused too. The copy keeps their rows until they have seqs, and cuts them again.

- Only one piece follows an opening, which is refused whenever the export is ahead of the feed. That is all of a small account, which thus takes one poll.
- A node has 256 pieces on their way, where it had 8. They follow others only while the copies have half their memory free, which is 8 MB with the least `--memory`.
- A host has 32 entries at once, where it had 8. Its downloads have their own limit.

On virtual time, with default flags, a directory 100 ms away, and another account that writes ten times a second. The large account writes as often. "Before" is this code with one piece for each entry, and the old counts.

| | Before | After |
|---|---|---|
| 20 MB in 400 records | 376 records in 30 s | 4.2 s |
| 40 MB in 1,600 records | | 6.6 s |
| 200 accounts of 3 records | 160 in 30 s | 5.3 s |
| 1,000 such accounts | | 23.7 s |
