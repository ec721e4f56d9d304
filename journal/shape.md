# The shape: consensus orders claims, and frames go around it

## The problem
The feed needs one order that survives any machine, and 8 TB of frames behind it. These figures were measured before any code was
written (January 2027, shared machines, noisy):

| What | Figure |
|---|---|
| Small VM: write with fsync; one TCP link; round trip | 170-240 MB/s; 70-240 MB/s; 1-3 ms |
| etcd raft, 3 nodes on one 6-core machine: 5 KB frames; 150 B a commit | 80-139 k/s; over 1.3 M/s |
| NATS JetStream, 3 replicas, fsync always, 5 KB | 21-23 k/s |
| Fan-out, CPU s per GB: a write per message; shared batches | 1.1-2.4; 0.15-0.2 |

## Options
- **A Raft log of whole frames.** The simplest, with one durable step. But every byte crosses the leader's links twice and lands on
  every voter's disk: 13-45 k commits/s on small machines by the first row, however many are added, and the 8 TB still need another home.
- **A broker.** Another service to run, and no faster.
- **Claims through Raft, frames to any number of stores.** Two durable steps in a row, and a read path that assembles. Chosen.
  `whole-frame-log.md` runs the comparison.

## Details that left the manual

1. The leader assigns each host to an ingest node (`sequencer/plan`). There a frame waits its turn (`ingest/flow`), and gets every [check](../docs/verification.md) that needs no history (`ingest/triage`).
2. At each *beat*, every 20 ms (40 in most busy clusters: `internal/cluster/beat`), ingest appends a *batch* of frames to its open *extent*, which two of three stores must sync (`store/append.go`), or with five voters all three. It then submits the batch's claims and its hosts' cursors.
3. The leader waits for a round trip to the directory, the *fence*, and commits all nodes' batches of the beat as one entry (`sequencer/beats.go`).
4. Each voter gives a claim the next seq if it has the right host and key, and chains from the account's head (`sequencer/state/accounts/claims.go`). Seq, head and cursor change in one entry, and ingest gets a *receipt*. Each account has what consumers were *told* and what its host has shown, and is *marked* for `repair` while they differ (`accounts/settle.go`).
5. The leader pushes each entry's order to the edges, which join it with the frames that the stores have sent ahead into *blocks* (`edge/assemble`), make each form of them once (`edge/render`, `edge/cache`), and pass them down the tree (`edge/tree`). A zone's edges take turns at compressing them (`edge/share`). `edge/admit` takes consumers in, `edge/match` wakes those for whom a new block has something, and `edge/stream` writes to them. Those a little behind share notes on which blocks to pass over (`edge/skim`).
6. The stores rewrite extents into *segments* (`store/rewrite`), each with a *guide* to its accounts, subjects and collections. Every 64th *carries* a guide to those before it. `edge/narrow` serves filtered replays from the guides.

After a `#sync` or a reactivation the account has a *debt* of records (`sequencer/state/debts`). The node that reads its host pays that with a repository *entry* (`repair/entries`): *pieces* that are stored and sequenced like batches, and that only Jetstream's second version shows. A piece gets a seq only while it is true of the account's head (`internal/cluster/entry`).

Every node sends each voter ten heartbeats a second, and the leader replies with its *view* of the cluster. `sequencer/liveness` says who is down or slow, and `sequencer/successor` when the leader gives way. Declaring a node down ends its ingest *session*, which seals its extents and voids its batches in flight. Heavy work passes one gate (`internal/system/work`), so that heartbeats always find a core.

| `internal/cluster` | What the roles share. `consensus` is Raft, `incarnation` numbers processes, `governor` finds the rate that consumers can take, `control` and `extent` are the calls to the sequencer and the stores, and `rpc` carries them. `model` holds the shared types, `codec` encodes them, `segment` is the format of the window, and `postings` that of its guides' tables |

## Where the build departs from the first plan, and why
- **The relay's own events live in the order record.** A takedown, a tombstone, a corrected status and a resync's `#sync` each need bytes
  on the feed. The plan sent all bytes through an ingest node's extent, but a banned or vanished host has no ingest node, and a
  takedown would have become two steps with a gap between them. They are a few hundred bytes, so the state machine writes them inline.
- **An order record is a run of consecutive events**, not a batch and a bitmap. A parked commit that is released in the middle of a batch
  then needs no special case: it is a run of one in an older extent.
- **Parked commits are keyed by `since`.** Keyed by rev, each accepted commit would scan all that are parked, so a host could park 1,024
  orphans and make every later commit cost the sequencer a scan of them all.
- **The leader does all lookups.** The plan had ingest look up and install by compare-and-set. The leader already follows the change feed,
  so "the feed touched this DID meanwhile" is a map in its memory, and unknown DIDs need no replicated state at all.
- **An empty disk is a new node.** Ids are random and live in the data folder, so recovery has only old disks to think about. The old
  node is not removed on sight: a failed mount looks just like a new disk.
- **Two nodes seat two voters.** One voter would be more available, but its disk would hold the only copy of the order.

## One word for one idea

| Word | Now means only | Its other meanings became |
|---|---|---|
| Doubt | A commit that may be a stray | Mismatch, distrust, unsettled, unproved, suspect, recheck, certainty |
| Stray | A commit that a host wrote while the account was elsewhere | Foreign, unpromised |
| `History` | The log's life between two jumps | `AuditLog`, `Attempts`, `memberships`, `timeline` |
| `Place` | One of a limited number | A span, a cursor, a bookmark, a fingerprint, an upstream and others |
| Debt | Records that consumers are owed | Lateness, a tally, an overdraft, unsynced, a leaky bucket |
| Memo | A voter's note in the machine's memory | `LastPick` |
| `Standing` | Nothing. It was ten types | `Told`, `Rating`, `Prospect`, `Holding`, `Ruled`, `Trust` and others |

CBOR takes its keys from Go's field names, so nine renamed fields keep their old keys by tags. The renames went by the type checker, which listed each exported field that they touched. *History* still also means the events before the live feed, since a flag, a metric and the plans use it so. Many variables are still called `place`.

## What could be deleted

Almost nothing, by any tool:

| Search | Found |
|---|---|
| `deadcode` from the two programs | One function, which assembly calls |
| Names that only tests use, and fields that nothing reads or sets | Three methods and a counter, now gone. The rest are keys of maps, decoded input, fields that old logs hold, or what the simulations need |
| Runs of five lines that stand twice, outside imports and declarations | 60 pairs, of which 57 are alike only in shape. The other three are one loop of seven lines |
| The six loops that retry | [They stay](leaders-jobs.md#the-six-helpers-for-retrying), as does [the direct read](whole-copies.md#the-direct-read-of-a-bucket-stays), and [four answers](lost-kept-files.md) to a lost kept file |

What only earlier releases need is about 3,400 lines in files of its own, beside the gates in today's rules. Most of it could go only if old logs were refused.

Of 714 conditions that did something before their test, 325 were unfolded: nearly all whose test does not read what was done. That added as many lines. The order of locks came from a static pass over the call graph, which found no two that are taken in both orders. It leaves out calls with over three possible targets.

## Lines by issue

From ee316e5b to cbac7748 the relay grew from 111,075 lines of Go to 131,865.

| Issue | Commits | Added | Deleted | Net |
|---|---:|---:|---:|---:|
| 62, lost data and wrong answers | 74 | 7,627 | 3,041 | +4,586 |
| 63, one window | 23 | 2,477 | 1,730 | +747 |
| 64, the real directory and the first day | 16 | 2,951 | 472 | +2,479 |
| 65, restarts, regions and restores | 17 | 2,882 | 409 | +2,473 |
| 66, cost and scale | 15 | 2,544 | 1,496 | +1,048 |
| 67, keys, operators and followers | 12 | 7,075 | 1,124 | +5,951 |
| 68, records by account | 5 | 3,138 | 180 | +2,958 |
| 69, shape | 22 | 7,486 | 6,938 | +548 |
| All | 184 | 36,180 | 15,390 | +20,790 |

**The goal was missed.** Without 67 and 68, which are wholly new features, the relay grew by 11,881 lines. Without 64 and 65 too, it grew by 6,929. Even the work on shape added lines: the leader's packages 548 and the unfolded conditions 325, while amended copies took away 365 and the peers of version 6 took 92.

The counts are those of this command. The two totals above also have the 477 lines of `cmd/driftsim`, as earlier counts did.

```sh
git log --numstat -M ee316e5b..cbac7748 -- 'internal/*.go' 'cmd/*.go' ':!*_test.go' ':!internal/sim' ':!cmd/driftsim'
```

Commits name no issue, so a model gave each one whole to an issue, by its subject and its date. The last row is exact, and the others are estimates: a commit that serves two issues counts for one. Comments and blank lines count, and a line that is moved or renamed counts as both deleted and added.
