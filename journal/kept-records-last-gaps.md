# Kept records: joining, room, the bucket and purges

It follows [deaths on disk](deaths-on-disk.md). **[x]** marks arithmetic.

## The order of joining

`listReposByCollection` ordered by each account's oldest record that was left. An update, a delete of that record, or a resync so moved the account to the end.

| Option | Why it lost |
|---|---|
| A count of records for each account and collection | Hundreds of millions of counters [x], which every create would change |
| Join up the lives of an account's rows | A dead first row is decided only by later ones, so a first page could read the whole collection |
| **Ask the delete's own proof** (chosen) | |

A commit carries both neighbours of each path that it deletes, and a collection is one range of the tree. So the keeper sees at once whether a delete was the last, and marks its death so.
An account's place is its first create, dead or not, with no such mark after it, no deactivation, and no completed entry that lacked the collection. A purge leaves a *stub* for it, one for each account, collection and file.
A row that has stopped counting never counts again, so places move only to the end, and paging skips nobody. A live record always counts.

- A delete without a proof counts as the last. The account then moves to its oldest record, as before.
- An account keeps its place while its entry is under way, even if that will turn out to lack the collection.
- **The wrong guess:** that an entry's end can be judged without its `sync`. The entry's own rows were then ended by it. A model of 300 steps on a whole node found that at step 92. The earlier code fails it at step 5.

## A full store beside an absent one

All records were dropped once too few stores were both up and not full. Now a full store gives up its own copies, an eighth of its size at a time, and gets them back when it has a quarter free.
It first gives those that are safe without it, at once. Only while the feed stands does it give those with one other copy that is up, and then those whose other copy is away. It never gives the last.
Everything is dropped only if the feed would stand even with every absent store back.

- Waiting some minutes before dropping lost: the feed would stand meanwhile, and silence would still decide.
- Such a copy is deleted without the usual reading of the others, which would take far longer than the feed's 2 s.
- **Left:** if a full store has little but last copies while another is away, the feed waits until they are copied.

## The bucket

The archive takes a kept file for a segment whose seq lies behind all events. Uploads, permits, plugs, leases, sweeps, old versions and the reader are so the window's own code.
A file moves once it has 16 MB or is a minute old. The files that wait may take a 16th of the stores. A retired object goes with the next hourly sweep, or an erasure's.

- Keeping the stores' copies too lost: stores beside a bucket are sized for minutes, and not for 2.6 TB.
- Directories, pages and keys now have checksums. A bucket checks no range, and one flipped bit in a topic would have left a collection out with no sign. A reader that meets damage tells the keeper, which mends it as a loss.
- An object that is missing at a start waits for `skip-lost`, since the prefix may be half copied. It does not if the window has its rows, or a history that a restore undid has replaced it.
- A plan reads one byte from the bucket, so that the plan is refused, and not its blocks.
- With the data folder gone, a backup and the bucket gave every record back with no export, and an earlier cursor still converged.

## Imports and purges on several stores

Every earlier figure was of one node. Running three stores showed these:

- **The import waited for each file's copies,** 0.5 to 1.1 s for 170,000 records, since stores ask for their work twice a second. That caps any cluster at about 340,000 a second [x]. Twelve files may now wait at once, and the steps still end in order.
- **A new relay read all its files again at its first death,** since a log with no event seemed to have gone unpurged for decades.
- **A purge ran on one store,** and a new keeper began it again. The keeper now hands files to every store, and the state records how far the purge goes.
- A redaction took one entry of Raft for each file that it did not touch, and each entry summed all files. Now 128 share one, and the sums are kept up. Neither was timed alone.

By `experiments/backfill/run.sh N purge`. Nodes, hosts and client shared four cores of a loaded machine, the data lay in memory, and each is one run, so **the times prove little**.
With three stores and 4.2 M records, the import went from 92,000 to 261,000 a second once it no longer waited for copies. With one node:

| Records | A takedown is unserved after | A redaction is erased after | A purge, with one account in 16 dead | Its CPU | Listing all who have posts |
|---:|---:|---:|---:|---:|---:|
| 2.1 M | 0.6 s | 8.7 s | 4.0 s | 7.5 s | 0.3 s |
| 8.4 M | 0.2 | 10.1 | 9.1 | 21.9 | 1.4 |
| 25.1 M | 0.6 | 7.9 | 30.3 | 67.7 | 4.9 |

The window was rewritten after 2 s, so that the redaction shows the kept files' part. At 2.7 µs a record, a purge of 25 billion takes 19 CPU-hours [x].
Six runs on a quiet machine reached their time limit and gave no figure, probably because the script then made its takedowns one at a time.

## Stock clients

The archive's Go and TypeScript clients were refused by their registries three times, and nothing said that this had changed, so they were not asked for again. PyPI is out of reach. **No stock client of the archive has been run.**
The two Jetstream clients that install name neither `planSnapshot` nor `getSegment` in their code, so older records cannot reach them.

## A second reading

**Files that were written again filled the stores.** A draft that replaced others skipped every limit, as if it freed its own room. One that replaces an object in the bucket frees none, and the records were not dropped either, since most lay in the bucket.
In `TestObjectsThatAreWrittenAgainStopNeitherTheFeedNorBackfills` a store of 160 MB has 160 MB of records in a bucket that refuses uploads. After a narrower `--keep-records` the feed stopped at the 16th commit, in two runs of two. Without the narrowing it did not.

- Such a draft now waits, for a minute at a time, while a 32nd of the stores waits for the bucket. So does an import. The log's next file may take a 16th, so neither holds up backfills.
- It may still use a store's last quarter, or an erasure would wait for the window to shrink.
- Only a file of the last minute's rows now waits for a merge before it moves. A full file has about 7 MB [x], so every one had waited a minute, and a limit on the room was a limit on the rate. That import took 12 minutes of virtual time, and now takes under 3.
- **The wrong guess:** that refusing only the records' uploads would stop the feed. The window went on moving to the bucket, and only backfills failed.

## A third reading

**A new bucket stopped backfills.** Once the first file had moved, all the others counted as waiting, and the log's next file was refused. With 45 MB on a store of 160, and an upload in 15 s, backfills got 503 (`TestBackfillsGoOnWhileTheRecordsMoveToANewBucket`).
The limit is for a bucket that is away. So it now spares the log's next file while the bucket has taken a kept file within a minute.
A limit above the least that has waited lost: each new leader would raise it.

**A merge could drop a stub.** It took any earlier create in the file for the account's place, though that might be from before the account left. It needs two merges of one file within one purge, before that file's turn.
It was shown on one file and not on whole nodes (`TestAMergeKeepsAStubBehindACreateThatMayBeDead`). Only a purge now drops stubs.

## On a quiet machine

By `experiments/backfill/run.sh`, on 32 cores: 8 for each node, with 8 GiB. The hosts and the client share those of the second and third store. The bucket is a folder that answers after 30 ms, at any bandwidth.
**Each is one run.** In brackets are three alternating runs of 3 or 4 M records, with everything on four cores of a busy machine.

| | Before | After |
|---|---:|---:|
| Import on three stores, 16.7 M records, a second | 914,000 (270,000 to 344,000) | 925,000 (233,000 to 256,000) |
| A purge on them, with one account in 16 dead | 20.6 s (8.5 to 8.9) | 9.0 s (7.6 to 8.1) |
| Its CPU | 84 s | 70 s |
| All of 5.2 M records from the bucket, a second | 552,000 (441,000 to 545,000) | 1,082,000 (660,000 to 923,000) |
| The node's CPU for each | 2.0 µs | 3.8 µs |
| Blocks, of which each is a read | 1,976 | 459 |
| Listing all who have posts, from the bucket | 13.0 s (7.9 to 8.0) | 4.2 s (2.4 to 2.5) |
| 2,637 rare records from the bucket | 0.12 s | 0.19 s |

- **The wrong guess** was that three stores slow the import. The 261,000 came of the four busy cores, and nothing was changed for it.
- **A purge waited for copies,** as the import had. A store with 8 GiB writes two files at once, and each kept its place while the other stores fetched it. It now gives that up once the first store has the file. On four cores the CPU is the limit, and little is gained.
- That let more files wait for a bucket than its limit allows, and `TestObjectsThatAreWrittenAgainStopNeitherTheFeedNorBackfills` failed. The limit now counts those that are not listed yet.
- In one of five runs on the busy machine the new purge wrote a third more. The cause was not found.
- **A backfill waited for the bucket.** Eight blocks of 2,600 rows in 30 ms are 690,000 a second at most [x]. Blocks from there now have about 11,000 rows, which must be compressed anew. Reusing their memory took that from 4.5 to 3.8 µs on the busy machine.

| Option | Why it lost |
|---|---|
| Read the next blocks ahead (not built) | Behind a load balancer each edge would read what the others serve |
| Larger pages (not built) | Only new files would gain, and a block that loses one row costs four times as much |

One node imported **197.7 M records** at 1,093,000 a second and 6.5 µs each. It then sent 100,377 rare ones in 0.07 s, and 31.8 M of all at 3.65 M a second. It peaked at 1.8 GB, where the earlier run had 1.0, and that was not looked into.

## What is left

- A restore from a backup that is older than the last purge fetches the accounts of every purged file again. The window would adopt the newer files.
- Nothing reads the bucket for damage, as with the window. A real bucket was not timed. A store uploads one file at a time, which may limit an import there.
- While the bucket is away and the stores fill, the files that wait for it keep their 16th.
- By reading: while a new bucket takes what the stores held, imports, digests and the erasure of files that have already moved wait for it.
- The largest run is 1% short of 200 M records. One store's purge was not timed on the quiet machine, so what sharing it out gains is not known.
- A purge still writes every file again.
- The check is a sample.
