# Repository entries

## The problem

In Jetstream's second version a `sync` means "drop this account; its records follow". We sent the `sync` and no records. With the official TypeScript
client an app kept 7 of 14 records, and a new key was enough to empty an account. The stored format is in [record-formats.md](record-formats.md).

A repository can be 2 GB, so its records must be paced. Pacing parked commits had lost some three times ([H3](bug-H3-strangers-delay-everyone.md)),
always because something overtook what waited. So here **nothing of the account waits, and overtaking is the usual case**.

## The design

- The sequencer keeps a *debt* for an account: from a `#sync` or a return to active, until the last piece has a seq. It only observes what consumers are told.
- The node that reads the host keeps a *copy*: the export on its disk, and the commits that it has submitted since the download began.
- A piece is cut in the goroutine that packs batches, so it has a place among the account's commits. It leaves out each path that a commit has written since the `sync`.
- **A piece names the head of which it is true, and gets a seq only while that is the account's head in the feed.** That one comparison is all that safety rests on. A commit that was parked, refused or read by another node makes it fail, and the piece is cut again or the entry begins again.
- One piece of an entry is in flight at a time. So the sender always knows whether the `sync` has a seq when it sorts a commit to one side of it.

## Options

| For a piece not to undo a commit | Why not |
|---|---|
| Send the export as it is, and then the later commits again | It ends true, but a deleted record comes back for minutes |
| Hold the account's commits back on that feed | That is H3 again, and the account would be late by the whole entry |
| Let the sender read the log, and compare heads in the same way | It could outlast a move of the host. But the log is a round trip behind, so an account that writes every 10 ms would fail nearly every comparison |
| Put a hash of each path into every claim, and mask rows in the sequencer | Every commit pays for a rare case, and the state holds each entry's written paths |

| For where the records wait | |
|---|---|
| All pieces on the stores before the `sync`, as first planned | Their extents need pins, reparking and erasure, as parked commits do, for up to 32 GB. And a stored piece cannot be amended, so it needs a mask |
| **On the sender's disk, verified whole before the `sync`** | A host that dies then leaves no account empty, which was the plan's reason. If the sender dies too, the account is partial until the host returns, and consumers get `RecordsOwed` |

| For the pace | |
|---|---|
| The budget of hosts that catch up | It grows until the typical consumer is 90 ms late, which is the whole allowance, and it counts bytes of frames, of which a row has a tenth |
| **A rate from the number of consumers, which falls when they are late** | One pure function |

## Wrong guesses

- Comparing only the tree's root looked enough, since rows are true of a tree. But a delete and the same create, both lost, bring the root back, and the copy then leaves out a record that consumers never got again. The revs are compared too.
- The export's records were to be found by an index in memory, like its nodes. That is 200 MB for 25 million. They are joined to their paths on disk, a 256th at a time.

## What it costs

- Pieces take seqs, so the whole feed's seqs have gaps.
- A host's `#sync` of another tree, and each reactivation, now cost that host one `getRepo`.
- An entry begins again when its host moves to another node.
- An account that writes more than the node's 64 MB for copies between the start of a download and the `sync` stays owed until it slows down. After the `sync` only the paths of updates and deletes are kept.
