# Records by account

It follows [kept records at scale](kept-records-at-scale.md). **[x]** marks arithmetic.

## The problem

A plan for 257 DIDs gave the whole collection, and one for 150 read a page of every file: 5 s at 2.3 M posts. Nothing could look a record up. The goal is 20,000 `getRecord` a second on 8 cores beside 6,000 commits, which leaves about 200 µs for each [x], and no answer older than the feed.

That is three problems: to find the row, to decode only that row, and to cover the second in which no file has it yet.

## Finding the row

An imported account lies in a few runs of adjacent rows. Rows of the log lie in the order of time, so an account's last 100 posts are in 100 places.

| Option | Verdict |
|---|---|
| A second copy, sorted by account | One read for any list, but 100% more room against a limit of 15%, and a second thing to purge and erase |
| Sort each file by account | A file of the log has 35 s of it at 6,000 a second, so an account still has one row in each. A backfill could no longer cut a file by seqs |
| Index rows in the digests, which would make one kind of index | A digest spans seqs, and must fit in memory. For the log, the first tier is 50 MB and the second 700 [x]. So 200 M rows are 60 indexes to search, each a request to the bucket, or a tree four reads deep. Not flat |
| Shared index files, divided by account | Flat, and made once for the cluster. But files are listed, named in the bucket, spared for backups, mended and erased by their seqs, and each of those rules would need a second case. A lookup would take two reads over the network, one after the other |
| A local index that points at offsets | Every merge and purge would have to be indexed again before a lookup could go on |
| **A local index that points at seqs** | Chosen. It adds nothing to Raft or the bucket, needs no new format, and works on the files of every release |

A seq outlasts every merge, purge and erasure, and the index only has to name a superset: the row is read, and the same sieve as a backfill's says whether it counts. So the index decides nothing about deaths, pauses or spare rows.

**The price:** each node that is asked reads all files once, and holds the index on its own disk. For 25 billion records that is 2.6 TB and hours [x]. A node could copy the runs from another, since they are immutable. That is not built. **The digests stay,** for rare collections and for the rosters of lost files. An index by account can do neither.

It is a small log-structured merge of its own, in `backfill/index`. Pebble lost for the reasons that it [did for deaths](deaths-on-disk.md), and since it ends the process when it cannot write its manifest. An entry for an import names a stretch of up to one page, with its lowest and highest key. One for the log names one row.

It has keys and collections, so an erasure waits for it. Of a redacted account it keeps the seqs of deletes and syncs, where the files have takedowns in their place.

## Decoding one row

A page was 1 MB, which takes over a millisecond to decode. It is now 32 KB. That is no new format, since a directory could always list any pages. A full page is no longer sent as it lies, so whole backfills compress every row again.

To keep that, a page could be one zstd frame of independent parts. But a row's fields lie in 14 columns, so a lookup would decode most of them. Several frames in a row are not safe either, since a client need only read the first.

## The last second

| Option | Verdict |
|---|---|
| Wait for the keeper's next file, as plans do | Half a second for every lookup |
| Wait only if the account has written since | The leader does not know when an account's last piece came. And an app that looks up what it has just seen always waits |
| **Each node reads the log from the files' end on** | Chosen. Plain creates, updates and deletes are laid over the files. At any other event of the account the lookup waits for the files, so nothing but the keeper has to know what a sync means |

A node asks the leader once a millisecond at most, behind a barrier, for all lookups that wait. The answer has the head, and whether each account is active and owes records. The order makes it right:

1. The node takes its view of the files, and then asks. So if the keeper has left a row out at the budget, the answer says so.
2. The leader reads the head, the accounts, and the head again. Changes up to the first are shown. An entry that ends before the second makes the lookup wait, since its debt may have been seen as paid.
3. Deaths count only up to the view's end, and a file only if no purge or redaction has passed the answer.

A plan with `dids` waits only if one of them has written. It then asks the keeper to write within 100 ms. [Fresh plans](fresh-plans.md) refused that since a stranger could cause files without pause. The bound is now ten a second.

## Plans

A name lists the seqs of its rows, about 6 bytes for each span, so a node needs no index to serve it. Names that list accounts lost: they need the index on every node, and 10,000 accounts are a URL of 100 KB. Several names of 256 accounts each would put rows out of the order of their seqs.

A shard of fewer than 16 has rows in most pages of the log, so it is a filter on the ordinary plan.

## Figures

By `experiments/backfill/run.sh MILLIONS lookups` on a quiet machine of 32 cores: one node with 8 cores and 8 GiB, beside 6,000 commits a second of 3.3 KB. Each is **one run**, with 5 s for a step. Requests are sent on a schedule, and timed from when they were due. The files were in the page cache, and about 98% of the rows were imported. `getRecord` is checked against `listRecords`, and plans against it for one account each.

| | Goal | 21 M records | 210 M |
|---|---|---|---|
| `getRecord`, 2,000 a second: p50, p99 | 10 ms | 2.0, 5.8 ms | 2.0, 6.9 ms |
| At 20,000 a second; the node's cores | 10 ms | 5.8, **95 ms**; 7.3 | 4.2, **78 ms**; 7.1 |
| `listRecords` of 100, 300 a second: p99 | 20 ms | 8.2 ms | 7.4 ms |
| Of an account with a million likes, which came through the log | 20 ms | Not run | 8.9 ms |
| Posts of 150 accounts, 20 times: median, worst | 0.3 s | 0.06, 0.11 s | 0.06, 0.10 s |
| Of 10,000, the worse of two; bytes over the answer's | 10 s; 1.5 | 1.7 s; 1.01 | 1.8 s; 1.01 |
| The index, of the files | 15% | 1.1% | 1.0% |
| The first lookup, which makes it | | 4.2 s | 56 s |
| Live p99 of the worst second: at rest; at 20,000; in the plans for 10,000 | 20 ms more | 21; **62**; **65** ms | 24; **70**; **59** ms |

- All 20,000 a second were answered, but at 260 µs each the node had next to no core left. The generator was up to 46 ms late in that step. A quarter of a lookup is decoding its page, and the rest is spread thin over HTTP, the store's call and the index.
- Making the index raised the worst second's live p99 to 32 and 47 ms.
- A row of the log takes up to about 20 bytes in the index, so a relay that has only those is near the 15% [x], and beyond it with the larger files.
- A first try at 200 M stopped at 42 M, about the default budget beside that load. The script now gives `--max-kept`.
- From a bucket a `getRecord` is one request, which a test counts. It was not timed.

## What the smaller pages cost

By `experiments/backfill/run.sh 20` on a quiet machine of 32 cores, 8 of them for one node with 8 GiB, alternately with ee316e5b. The new program ran three times too, but the first run's output was cut off.

| 20.9 M records | ee316e5b, three runs | Now, two runs |
|---|---|---|
| Import, records a second | 813,000 to 892,000 | 770,000 and 880,000 |
| Its CPU for a record | 6.4, 6.4 and 7.3 µs | 7.9 and 8.6 |
| A record on disk | 105.9 bytes | 115.4 |
| Everything to one client, rows a second | 2.9 to 3.7 M | **1.7 and 1.8 M** |
| The node's CPU for each of those | 1.1 to 1.4 µs | **3.1 and 3.3** |
| Posts of 150 accounts, with no load | 0.42 to 0.47 s, in about 990 blocks | 0.04 s in 3 blocks. The first plan took 3.3 and 3.7 s, to make the index |

The whole backfill is the real loss. Pages of 16 KB would halve a lookup's decoding, and take the files past the 15% [x]. Only 32 KB was built.

## Wrong guesses

- **That a failed search of a merged run costs one retry.** The view was renewed only with the next file, so lookups failed for up to a second after each merge on disk: a p99 of 1,066 ms at 2,000 a second, and of 2.1 s at 20,000. The times lay at the sums of the retries' pauses, which gave it away. A merged run now stays open for 10 s.
- **That a store's two turns for history would do.** A turn is held while its next holder waits for a core. Small reads now have 16 of their own. On a shared machine the median was 429 ms at 7,000 a second before, and 36 ms at 9,000 after, in one run each.
- That a plan for 150 accounts would seldom wait. At 2,000 commits a second among 8,000 accounts it always did: 0.88 s, and 0.08 to 0.12 s once it hurried the keeper.

## The sign-up

The manual had said to widen the filter, and then to backfill. With a lookup of 2 ms that has a gap, since an `options_update` may still be on its way. The recipe connects again at its cursor instead.

## The demo

It now has 500 accounts with records of real shapes. A backfill's first line comes after 16 s, where it took 53. **The goal was 10.** Listing takes 4 s, the import waits 5 s more for accounts, and its steps, the command and the plan each wait up to a second or two. Ending that wait once every host is listed would send a network through the log if its hosts were added a second apart.

## Tests

Each of these, taken out alone, failed a test: the refusal of owed accounts, the wait at an event that is no plain commit, the changes laid over the files, the leader's barrier, the index's erasure, and its takedowns for deletes. Kills and partitions did not show the barrier. A paused leader does.
Once, lookups and a plan by `dids` were added to every comparison of a backfill with its hosts in `test/regress/backfill`. Three long tests did not end in its time. It found no wrong answer: lookups differed only by `RecordsOwed` and by pages that end early at large records, and one plan by an account that it counted as lacking.

The change adds about 3,000 lines to the relay, and deletes about 100.
