# Kept records

## The problem

Each new app had to ask hosts about every account, and so had an indexer that was down for longer than the window. Jetstream's archive
mixes collections: one cost 4.57 GB for an answer of 38 MB. **[x]** marks arithmetic.

## The design

    "DWKPT" | version | directory | pages, by topic | the shard keys of its accounts

- **A page is a block of Jetstream's archive,** with the rows of one collection or kind. A full page of which every row counts is sent as it lies.
- **A file covers a range of seqs,** and has at most 64 MB or 261,120 rows. It is an extent like a segment's, so copies, zones, scrubbing and draining needed no code. Raft lists the files.
- **One store is the keeper.** Each second it makes a file of the new events, and it merges small files. Every step is a compare-and-swap in the state, so a second keeper only wastes work.
- **The import** walks `listRepos`. The node that reads a host fetches, with half of repair's slots. Its rows are counted, by collection within a file.
- **A *death*** is a delete, an update, a `sync` or a deactivation, kept once more under a topic of its own. A serving node holds in memory those that some file is not yet purged of.
- **A name** holds a filter and the cuts of up to 32 blocks, and no file. A plan waits until the files have every event of 4 s ago.

### Why a copy ends true

- The log is kept from a moment *Since*, and each export is fetched later and is no older than the feed's head. The log's ops, applied to any such export, end at the present.
- A death before Since does not apply to imported rows. Otherwise an account's old `sync` would end a collection that was added later.
- Every account that the relay lists is met by the import or has a debt. One flag in the state divides them: it is set before the import's last page is read.
- A record that is only *replaced* after a plan's tip stays in its blocks, for an hour. Otherwise a snapshot would lack each profile that was edited while it ran.
- A file notes how many redactions it is free of, and is refused unless that is all of them. Erasure waits for every file and draft.

### What a plan lacks

- **A `sync` after the tip** (KR1) either replaces a record or drops it, and only its entry tells which. Each piece leaves a mark among the deaths, so a node knows the seqs of an account's last entry, and reads that collection's part of it when a block has such a row.
  Ending every row at a `sync` would empty a running snapshot of that account. Holding every entry's paths in memory would cost 30 bytes for each record of each late account.
- **A plan counts what it lacks:** owed accounts, and hosts whose accounts are not all known. It gives the larger of the counts now and at the tip, since an entry may end between them. Refusing plans instead would let one dead host stop every backfill.
- **A host is *partial*** while its list is refused or cut short, or an account on it could not be looked up. A refused list, a failed lookup and a learner that found no slot had all counted as a whole list. The learner now waits for its slot, and goes over failed pages again after 5 s, doubling up to the interval of sweeps.

## Options

The design on paper is in [record-formats.md](record-formats.md).

| Option | Why it lost |
|---|---|
| Compact each 70 minutes, and read newer deaths from the window | Every serving node would scan the window, and blocks would have two sources. A file a second costs about five entries of Raft |
| Deaths as stored hashes of 8 bytes | With a known hash, anyone could craft a delete that ends another's record. Stored as rows, they are hashed in memory with secret seeds |
| Blocks as equal parts of a range | They would not line up with pages, so every row would be compressed again |
| Import tasks for every node, handed out by the leader | Leases, ranges of seqs and their loss, to spread the compression, which is a seventh of the work |
| Drop the log's rows up to each imported rev | It needs a rev for each active account. So a record written during the import comes twice |
| A stored index for `listReposByCollection` | Its counts must follow every death. A scan of the collection is exact, and costs rare ones nothing |
| A missing flag means "keep nothing" | One mistaken restart would drop days of importing |

## Rooflines [x]

| | What it cannot avoid |
|---|---|
| Import | A record and its share of the tree are 400 bytes: under 1 µs to hash and parse, and 2 to compress. That is over 2 M a second on 8 cores |
| A large backfill | 280 bytes to decompress and one look-up, about 0.5 µs a row on either side |
| 25 billion records | At Jetstream's 77 bytes, 1.9 TB a copy, in 115,000 files. At the 13.5 µs below, 94 CPU-hours. Hosts decide: one with 500,000 accounts, at 10 requests a second, takes 14 hours |
| A rare collection among those | A directory and a page from up to 115,000 files: **minutes, against the goal of 2 s** |

## First figures

By `experiments/backfill`. One node, the simulator and the client shared three cores of a loaded machine, and each is one run, so **the times prove nothing**.
Records are 200 bytes of random letters, and accounts share them by template, so the sizes are too small. No run had the 200 M records that the goal asks for.

| Records | Import, the node's CPU | On disk | The rare collection | All, to one client | Most memory |
|---:|---:|---:|---|---|---:|
| 2.1 M | 13.2 µs each | 70.0 bytes | 1,184 in 0.05 s | 0.69 M/s, and 1.03 in an earlier run | 861 MB |
| 8.1 M | 13.8 | 69.4 | 4,447 in 0.09 s | Not reached in the run's time | 1,021 MB |
| 26.9 M | 13.5 | 69.5 | 14,838 in 0.08 s | 0.95 M/s, for 2 µs of the node each | 1,219 MB |

- 13.5 µs would be 590,000 a second on 8 cores [x], against a goal of 800,000. The keeper also takes no rows while a file gets its copies.
- It was 18.2 µs at first. A third went to the five scratch files of each export. Those now begin in memory, which also serves repair.
- The same rows laid out by account, as Jetstream imports them, took 80 bytes. Grouping by collection gains from the shared records here, so real ones must decide.
- The rare collection was sent in 26 bytes a row, for 190 of JSON. What is read beyond that, in a store's records of 16 KB, was not measured.
- In a model of 5,000 s, merges write each row again 5.2 times at one row a second, 4.5 at 350, and 1.7 at 20,000.
- The live p99 beside an import and 20 backfills was **not measured**.

## Tests

`test/regress/backfill` stages whole nodes. `scenarios/faults/backfill.yaml` compares three apps with 991 accounts, quiet ones too. The reference PDS's records reach `driftwood backfill`.
With four rules taken out at once, their four tests failed: the debt of a late account, the erasure, Since, and the tip. Plans of several pages need 1,024 files, and were run once with that limit set to 2.

**No stock client of the archive was run.** In two tries the Go proxy gave 403 for the Go client, npm gave 404 for `@bsky/jetstream`, and PyPI was out of reach. The two clients that npm serves have no backfill. The unchanged `tap`, at the version of indigo in `go.mod`, gets the reference PDS's older records by `--signal-collection` (`test/interop`). The simulator has a reader of its own, written from the same description.

## Details that left the manual

- A plan's `lacking` counts the `accounts` whose records are still owed, and the `hosts` whose accounts are not all known. `/xrpc/_backfill` lists both. Their records reach you live, behind a `sync`.
- It also counts the `records` that the archive's format cannot hold, such as those with a key of over 255 bytes.
- A download of over an hour may lack records that were updated meanwhile, until you go on live.

`--keep-records all`, or a list such as `com.example.note,app.bsky.graph.*`, makes the relay serve [backfills](../docs/records.md#backfill). It fetches and verifies each repository once, two at a time from each host, and then follows its own log. With a list it skips the accounts for which `describeRepo` shows no such collection. `/xrpc/_backfill` shows the progress, which a restart keeps.

- The cluster keeps what any node asks for, and a node without the flag changes nothing. To stop, give `none`. Widening a collection to a prefix, or to `all`, imports it again.
- The files lie on the stores, with the window's copies, zones, daily check and redaction, and never in the bucket. Allow 110 bytes a record for each copy.
- They take no more room once a store has only a quarter free, and backfills then get 503. Hosts are never delayed for their room: if the window then fills the stores, the files are dropped.
- **Everything is imported again** after that, and if events expire before they are kept.
- A file that every store has lost is made again from the window. If it is older, its accounts are fetched again, and count as owed. Only if the file that lists them is lost too is everything imported again.
- Every ten minutes at most, the next 256 accounts are checked against their heads, which takes up to four exports. Those that differ are sent anew, behind a `sync`. With a list of collections, only those four are checked.

## Wrong guesses

- That sweeps have listed every account once they fall quiet. The largest run ended its import with 50,054 of 60,000. Under `--directory-mirror`, an identity that arrived between a sweep and its learner was left for the next sweep, an hour later. The learner now lists those too: 60,000, against 54,212.
  The first import still ends by such a lull. What is listed later is right, but comes at the pace of entries, and is not counted as owed until then.

What came next, and what is left, is in [kept records at scale](kept-records-at-scale.md).
