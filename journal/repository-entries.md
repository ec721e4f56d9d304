# Repository entries

## The problem

In Jetstream's second version a `sync` means "drop this account; its records follow". We sent the `sync` and no records. With the official TypeScript
client an app kept 7 of 14 records, and a new key was enough to empty an account. The stored format is in [record-formats.md](record-formats.md).

A repository can be 2 GB, so its records must be paced. Pacing parked commits had lost some three times ([H3](bugs/bug-H3-strangers-delay-everyone.md)),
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
| **On the sender's disk, verified whole before the `sync`** | A host that dies then leaves no account empty, which was the reason to store every piece first. If the sender dies too, the account is partial until the host returns, and consumers get `RecordsOwed` |

| For the pace | |
|---|---|
| The budget of hosts that catch up | It grows until the typical consumer is 90 ms late, which is the whole allowance, and it counts bytes of frames, of which a row has a tenth |
| An equal part of a cluster's rate for each node | On nine nodes, with 300 consumers, 2 GB would take six hours beside eight idle parts |
| **A rate from the number of consumers, which falls when they are late** | The nodes that are sending share it, and a node's hosts share its part by cost, so large records buy no more of it |

## Wrong guesses

- Comparing only the tree's root looked enough, since rows are true of a tree. But a delete and the same create, both lost, bring the root back, and the copy then leaves out a record that consumers never got again. The revs are compared too.
- The export's records were to be found by an index in memory, like its nodes. That is 200 MB for 25 million. They are joined to their paths on disk, a 256th at a time.
- An export was taken to be at least as new as the stream. One that always lags by five commits was never used while its account wrote, since those commits had passed before the copy began. A retry now gathers commits first.
- An export that is ahead of a stream which has lost its last commit waited for the next sweep, an hour away. The sender now has the account checked.
- A segment's records were built on the heap, since they had been a tenth of it. Of pieces they are all of it: 66 MB of them allocated 293. They now share the reserved buffer.
- The first limit of the pace was 32 MB a second. An edge holds four seconds of every form, and the node peaked at 1,003 MB.

## Runs

A repository of 2 GB, in 500,000 records, skips a commit and goes on writing. Frames were 5.5 KB. Relay and simulator shared three cores of a loaded machine,
and each figure is one run, so the latencies prove nothing. *Before* is the most memory in any interval before the gap.

| Nodes, commits/s | Limit, MB/s | Consumer of entries | Exports | Its copy | Memory before; most, MB |
|---|---:|---|---:|---|---|
| 1, 200; records on the heap | 32 | One | 1 | True | 122; 1,176 |
| 1, 2,500 | 32 | One | 1 | True | 557; 1,003 |
| 3, 100; each node killed in turn | 32 | One | 2 | True | About 100; 529 |
| 1, 2,500 | 8 | One | 1 | True | 527; 738 |
| 1, 6,000: `scenarios/refetch.yaml`, which ends before the entry does | 8 | None | 1 | Not checked | 824; 1,081 |

The goal is 256 MB more. `refetch` passes its own rule, by little. The fourth run fails that rule, which compares with the last reading before the gap, 392 MB, taken between two rewrites.
No profile was made of what is left; the guess is the edge's four seconds, and segments that no longer shrink by half. The goal's 300 consumers are [below](#with-300-consumers).

The property test of `internal/cluster/entry` has 400 seeds. With one rule taken out, it failed in 370 without the comparison of heads, in 338 without the debt at a return, in 310 without leaving written
paths out, in 227 without comparing revs, and in 146 if commits were sorted while the `sync` was in flight. It did not notice an opening that is taken twice, which only repeats a `sync`, so that has a test of its own.

## What it costs

- Pieces take seqs, so the whole feed's seqs have gaps.
- A host's `#sync` of another tree, and each reactivation, now cost that host one `getRepo`.
- An entry begins again when its host moves to another node.
- An account that writes more than the node's 64 MB for copies between the start of a download and the `sync` stays owed until it slows down. After the `sync` only the paths of updates and deletes are kept.
- An account that returns to active, and is neither in the feed nor listed, stays owed until a sweep finds it or it writes.
- A host whose every commit becomes a `#sync` has the whole repository sent for each, at most once a second.

## What a model-run review found

Each was staged on whole nodes, and failed before its fix.

| Find | Cause | Fix |
|---|---|---|
| An app that had backfilled an account, and dropped it while inactive, never got its records again | A return owed nothing without a head in the feed. But on a young relay most accounts are only listed | Every return owes. Until the feed has a head, pieces are held against the listed rev, on which the first commit must build |
| A new account whose first commits were lost upstream lacked their records for good, with no notice | Its next commit began the chain. The checker excuses that, so [a record](independent-check.md#a-record-with-repository-entries) found it | A first commit whose `since` is later than the host was added, and was not listed, makes a debt. The whole feed is unchanged. Hosts whose revs tell no time, or that send no `since`, are not helped |
| 32 hosts with 8 large repositories each stopped every other host's entries on their node | They had all 256 jobs, and kept them while they waited for their share of the disk | 192 places go one to a host, and 64 to anybody. No job starts for a host without room, and one that waits for room gives way |

To make each host's first job free would need two files for each of 30,000 hosts after a long outage. Giving way has no staged test, since it takes 192 hosts.
As many hosts with long entries that do move, or that wait for their allowance of exports, still keep others waiting, with `RecordsOwed`.

**Wrong guesses.** That an odd record would stop an entry or the feed: empty, broken, deeply nested, shared and 4.7 MB ones all pass, and replay alike. By reading: that a batch which is stored again in a new session could take two seqs, and that a restore forgets a takedown and its reversal, which it applies in order.

**Left, by reading, and stated in the manual.** A relay that has gone back does not know what it sent since. If it had begun an entry whose cause does not recur, or a later `#sync` has the backup's tree, an app that ignores `OutdatedCursor` keeps a wrong copy. To send every account again would take months.

## Details that left the manual

| After | You get |
|---|---|
| A gap, even before an account's first commit, or a rewind or a move that changed the records | `sync` and the records |
| A return to active | the same, so you may drop an inactive account |
| A new key, or any other `#sync` that changed no record | nothing |
| 5 s in which owed records could not be sent | an `#info` named `RecordsOwed`, with the `did`. Your copy may be wrong until they have come, with or without a new `sync`. The relay keeps trying |

- The records come at a pace, among live events, and the account's own commits do not wait for them. A create never undoes a later commit. Nothing marks the last one.
- If the account goes inactive, the rest is left out. After a failure the relay begins again, with a new `sync`.
- Filters and shards apply as to any message. With `kinds`, take both `sync` and `commit`; `RecordsOwed` counts as `sync`.
- The pace is 300 MB a second divided among the consumers of records, at most 8, and less while they are late. Nodes that send share it equally, as do each one's hosts. A host's records also wait while it has used half its [share of the disk](../docs/abuse.md).
- A repository may have 32 GiB, and needs that much free disk on the node that reads its host.
- Do not ignore an `#info` named `OutdatedCursor`. A relay that has [gone back](../docs/backups.md#after-a-restore) does not know what it sent you since, so fetch again the accounts that you last heard of.
- A `#sync` from before the cluster's upgrade to version 6 replays as `RecordsOwed`, and no records follow. Fetch that account yourself.

## With 300 consumers

`scenarios/refetch-crowd.yaml`, shortened: one node and the simulator on a quiet machine of 32 cores, 6,000 commits/s of 5.6 KB, and 300 connections to the second version. The gap came at 20 s. Three runs of each, in turn.

| Repository | Load, s | Most resident memory, read every 3 s, MB | Those consumers' p99 from seq to receipt, ms | Highest p99 from the host's send, of every fifth second after the gap, ms |
|---|---:|---|---|---|
| 1 MB | 50 | 1,327; 1,338; 1,305 | 37; 35; 36 | 47; 49; 50 |
| 2 GB | 70 | 1,409; 1,353; 1,353 | 37; 34; 35 | 52; 51; 52 |

So the entry added at most 104 MB and a few milliseconds. The last column is of four consumers of the other feeds.
The node grows by about 270 MB with no entry too, at 40 to 50 s, which failed the scenario's rule in two of the small runs. Its gap now comes later. That growth is probably much of the figures above.

**The large runs were ended about 40 s after their load, so they have no verdict of the checker,** and the scenario has not been run whole. Under this crowd the pace is 1 MB a second, and 2 GB would take over half an hour.
