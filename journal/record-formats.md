# The record formats

Three features keep or find records apart from their commits: repository entries, the window's index, and kept records. This is one design for
all three. The index was [built differently](window-index.md), and its sections here are the design that lost. Every figure marked [x] is arithmetic, not a measurement.

## The problem

| | What we know |
|---|---|
| A `sync` in Jetstream's second version drops the account | An app kept 7 of 14 records, since none followed |
| A replay pays for what it skips | 6.6 µs and 325 bytes for each skipped event: 2.9 CPU-hours and 505 GB for one rare collection over 72 hours [x] |
| There is no backfill | Each new app asks hosts about every account |

The sizes below are for 72 hours at 6,000 events a second: 1,555 M events of 15 M accounts, in 63,000 segments of 24,700. A copy takes 4.4 TB,
of which records are 460 GB, at 296 bytes an event. An `#identity` or `#account` is one event in 500.

## What all three share: the row

A *row* is one message of the records feed: an op, a `sync`, an `identity` or an `account`.

- **An event has one seq, and each of its rows a time.** Row *i* has the event's time plus *i* steps. A step is 2 µs from version 6 on, and 1 before. The order record holds the number of rows, so an event has at most 255, and a piece 200.
- **The time is the row's name** in every format here, and its `seq` in the second version. It is unique, rises strictly, and is never reused. A redaction leaves times unused.
- **A row stores no CID** if that is the hash of its record. It would be 32 bytes that do not compress, in a row of about 80 that do.
- **An account is found by its shard key,** the first four bytes of SHA-256(DID), as in payloads and segments today. Readers compare the DID afterwards, so a collision costs a read and nothing else.

## Repository entries (built)

An entry is an *opening* piece and then pieces of rows. Each piece is one stored event, with a seq and its account's shard key. So extents, copies,
segments, the archive, backups, shards and expiry needed no change. [repository-entries.md](repository-entries.md) has the protocol.

A stored event is bytes before the seq, and bytes after it. For a piece the first are the CBOR text `piece`, with which no frame can begin. The second are a CBOR map:

| Key | |
|---|---|
| `v` | 1. A program refuses a higher one, and ignores keys that it does not know |
| `did`, `rev` | The account, and the head of which the piece is true |
| `part` | 0 erased, 1 opening, 2 rows, 3 the last rows, 4 a notice that the records are owed |
| `commit` | In an opening: the signed block |
| `rows` | Up to 200 of `[path, record]`. A third cell is the link, if the record does not give it or is missing. Readers ignore further cells |

A piece ends at 200 rows, or with the record that takes it past 64 KiB. Between edges it is an event without a message, whose bytes travel as its aside.
Part 3 tells a later compaction that an entry is whole, without the sequencer's state.

- **Redaction** leaves part 0, with only the DID. Other events become takedowns, but that would put a message on the whole feed where there was none.
- **Expiry** is by seq, as for any event. A replay that begins inside an entry gets true creates without their `sync`.
- **A `#sync` from before version 6** is known by its seq. The upgrade records the first seq of the new version, and blocks carry it.

| Option that lost | Why |
|---|---|
| A piece as a `#commit` frame with a flag | Each row would hold its CID twice, and one missed check would put an unsigned commit on the whole feed |
| One seq for a whole entry | Every later event would wait behind 2 GB |
| Pieces without seqs, in the gaps of `time_us` | Cursors, shards, expiry, erasure and the edges' caches all go by seq, and each would need a second way |
| Columns within a piece | Segments compress 2 MiB at a time, so 200 rows gain nothing, and the next format makes rows of them anyway |

## Segments by collection (lost)

    head | shard keys | directory | postings | row pages | each block's skeleton | each block's proofs

Format 2 compresses a block's records together, in the order of seqs, so one row costs its 380 neighbours. Format 3 moves each record and its path into a
*row page*, and leaves in the block a *skeleton*: the envelope, the signed commit, and for each op the number of its page. The whole feed joins the three again.
It reads a segment's pages once, about 4 MB, and keeps them for its 64 blocks.

- **Pages are grouped by topic,** and by time within one. A topic is a collection, or `#` for all `identity`, `account` and `sync` rows. Topics are in byte order, so a prefix is one range. `#` lies first.
- **A page decodes alone:** its length, one zstd frame, and CRC-32C. The frame has columns: time and seq as deltas, kind, DID, rkey, rev, record. A topic with a page of its own does not repeat its name. Hashes lie apart, as today.
- **A page ends at 1.5 KB compressed,** about ten rows, so that one account's row costs three times its JSON. So small a frame needs a dictionary. It is the program's own, named by a number in the head, and never removed. A dictionary for each segment would cost each reader 16 KB for one row.
- **The directory** gives each topic's range of pages and its count of rows. **The postings** are those of tier 0, below.
- **The head** keeps today's magic and version byte, and becomes a list of (tag, length), so that a section can be added without a new version. The shard keys stay, for erasure.

Formats 2 and 1 stay readable. They are scanned, as today, and are gone after one retention. Entries' rows become ordinary rows of their collections.

**To measure first:** what small pages cost in bytes. The guess is a fifth more than today's 296, which is 2% of a segment. If it is much more, use pages of 4 KB and miss the factor of three for accounts.

## Index files (lost)

| Tier | Spans | Files in the window | Made from |
|---|---|---|---|
| 0 | One segment, 4 s | Inside it | The rewrite |
| 1 | 32 segments, 2 minutes | Up to 32 | Their tier 0 |
| 2 | 1,024 segments, 70 minutes | 62 | Their tier 1, which is then dropped |

A file of tier 1 or 2 is an extent, like a segment, and moves to the bucket with its segments. Raft holds only its row. It begins with `DWIDX`, a version and tagged sections:

| Section | Holds | Bytes an event [x] |
|---|---|---|
| Segments | The id, seqs and times of each that it covers. This also finds a time cursor without the leader | 0.001 |
| Topics | For each topic and segment: offset, length, rows | 0.02, for 100 topics a segment |
| Accounts | By shard key: (segment, page offset), as deltas. In pages of 4 KB, behind a table of each page's first key | 4.5 |
| Subjects | The same, for each DID that a created or updated record names, alone or in an `at://` URI. At most 64 a record; one with more is listed under a key that every query reads | 4.5 |
| Rare rows | **Copies** of the rows of `#`, and of each collection with under 32 rows a segment, the rarest first, up to the limit. In pages of 64 KB | At most 24 |

With tier 0's 13 that is at most 46 bytes an event, or **1.6%** of the window, against a goal of 2%.

| Replay of 72 hours, from a bucket 30 ms away with 64 reads at once [x] | Reads | Bytes | Time |
|---|---:|---:|---:|
| A collection with 1 M rows, and the 3 M rows of `#` | 130 tables and 4,000 pages | 250 MB, for 1.2 GB of JSON | 2 s of reading, 10 s of rendering on one core |
| A collection of 0.7%, 11 M rows | 63,000 | 2.2 GB, for 6 GB | 30 s |
| 100 accounts with 10,000 rows | 12,600 of the index, 10,000 pages | 50 MB and 15 MB, for 5.5 MB | 11 s |
| Accounts with 1 M rows | 63,000 at least, since each segment has some | 1.5 GB from stores | From a bucket, 1 M reads or 250 GB: **the minute is missed** |

- **A false "nothing here" loses an event,** so a file speaks only for the segment ids that it lists. A segment that has been written again has a new id, and is read by its own tier 0 until the file is made anew. A missing or damaged file falls back the same way.
- **Redaction.** Readers apply redactions to rows as they do to events. Erasure searches a file by its accounts section, makes it again from the erased segments, and is not done before that. The account stays in it as a subject of others' records, as it does in those.
- **Expiry** drops a file with its last segment, and its rare rows are not served below the trimmed seq. So those copies outlast the window by up to 70 minutes. For a short retention, tiers span at most a tenth of it.
- **Deletes have no record,** so no subject. A filter by subject gets none, and the manual must say so.

| Option that lost | Why |
|---|---|
| A Bloom filter for each block | At 1% and 64 blocks, half of all segments are read for nothing; and 63,000 filters must still be fetched |
| Tier 0 alone | 126,000 reads for any replay. A hundred of them in five minutes would be 42,000 a second |
| Postings without rare rows | The same count of reads, since a rare collection has a few rows in every segment |
| A second, whole copy of the records by collection | 460 GB, or 10% |
| An index in Pebble on each store | It cannot lie in a bucket, and writes each posting ten times |
| Postings of seqs | They outlast a rewrite, but each hit then needs a second read to find its page |

## Kept records (on paper)

They were [built more simply](kept-records.md).

They are the log, compacted: the same row pages, in files that Raft only lists. A file begins with `DWKPT` and has the index's sections, with all rows inline.

- **A file covers a range of times, and is grouped by topic,** then by time. Pages hold 4,096 rows, Jetstream's own block, with the same columns. Each page has one collection, so it is no larger than that layout makes the same rows. At Jetstream's 77 bytes, **25 billion records take 1.9 TB** a copy, in 7,500 files of 256 MB [x]. The accounts section lists pages and not rows, and adds under 1 byte for an import and 4.5 later.
- **An import** numbers its rows from 1, by ranges that the sequencer hands out, as creates in files of their own. 25 billion is far below 10^15, so they cannot be taken for times. Every published tip is a time of the log. A file notes the head of each account that it imported, and the log's rows up to that rev are dropped.
- **Compaction** takes each tier 2 span before it expires. A create or update goes once a later row has its path, or a later whole entry or a deletion has its account. Delete, `sync`, `account` and `identity` rows stay. To find what to drop, each span has a section of *deaths*: the sorted hashes of the paths that it overwrote, 8 bytes each. A file is written again once a fifth of it is dead, and keeps its range of times.
- **A delete need not wait for that.** A block is made on demand, and leaves out rows that the deaths of later spans, or the window's tail, name. Inactive accounts are left out by the sequencer's list. A reactivation is an entry, so their rows come back with new times.
- **A plan's name** encodes the filter's hash and a range of times, and block *n* is a fixed part of that range, so names outlast compaction. The filter itself is in the name unless it has DIDs, and clients filter again anyway.
- **`listReposByCollection`** is a section of (collection, account, time of its first row, count), merged across files. The time is the cursor.
- **Redaction** is as for the index. **Expiry** never reaches these files, and a span that expired before it was compacted makes a debt of each of its accounts.

A rare collection of 20,000 records lies in at most 7,500 files. Their topic tables are 100 KB each at worst, so edges keep a merged one, and the answer is at most 7,500 small reads:
3.5 s at 64 at once, against a goal of 2 s [x]. Imports should therefore route rare collections to shared files, by the same rule as rare rows.

| Option that lost | Why |
|---|---|
| Jetstream's own files, served as they are | They mix collections: one cost 4.57 GB for an answer of 38 MB |
| Files by account and path, as in an LSM tree | Deletes are cheap, but clients need rising seqs, and "what changed since" becomes a full scan |
| Importing through the log | 25 billion rows at the pace that live consumers bear take months, and each would see them |
