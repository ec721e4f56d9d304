# Deaths on disk, and a last check of backfill

It follows [kept records at scale](kept-records-at-scale.md). **[x]** marks arithmetic.

## The problem

A node held every update and delete since the last purge in maps, and refused backfills once those took an eighth of its memory. One account could send that many in 12 minutes (KR2).

| Option | Why it lost |
|---|---|
| Purge sooner | It takes records from running snapshots, and lets one account have all files written again |
| Keep one death for each path | The account then uses many paths |
| Read the excess from the kept files, for each block | They have deaths by time, so each block reads them all: 50 ms for 700,000, where a block takes 5 [x] |
| A local Pebble | Its compactions take cores outside the gate, and a full disk stalls its writers |

## The design

A death is 24 bytes: hashes of its account and path, and its seq. Deaths lie in sorted runs, each over eight times the next. A run above a 32nd of `--memory` goes to a file without a name in the data folder, with a checksum for each 64.
A file is begun only if it leaves half the free room. Otherwise plans get 503, with the cause, until there is room or a purge. These files are outside `--max-disk`.
A search that may wait for the disk holds no slot for a core, and a quarter of the cores may do so at once. A set that cannot be read is made again.

With 4 M deaths of 1 M accounts, in three alternate runs on a loaded machine, so that only the large ratios count. The last two rows are `BenchmarkSievingARow`.

| | Maps | Runs in memory | Runs on disk |
|---|---|---|---|
| Memory for a death | 91 bytes | 24 | 3, with the small runs |
| Adding one | 1.9 to 3.4 µs | 0.6 to 0.8 | 0.8 to 1.1 |
| Sieving a row, with 100 of an account together | 0.5 to 1.2 µs | 0.10 to 0.14 | 0.23 to 0.29 |
| With each of another account | 1.0 to 1.2 µs | 1.1 to 1.4 | 4.2 to 5.3 |

- Plain binary search took 2.0 µs in the last row. A table by the hash's top bits mended that.
- Purges are now due at twice as many deaths, so the target needs one in 14 hours in place of 7 [x]. One that is late stops nothing.
- **The cost:** rows are sieved in a second pass. Twenty backfills beside an import took 1.48 to 1.57 M rows a second, against 1.60 to 1.61. An account's entry has since been looked up once in place of for each row, which was not timed.

## The live p99

By `experiments/backfill/run.sh 16 beside`, on a quiet machine of 32 cores, alternately. At rest it was 16 or 17 ms.

| Beside | Its first 5 s | Its worst 5 s |
|---|---|---|
| An import and 20 backfills, with maps | 54, 56 and 40 ms | 58, 56 and 40 |
| The same, with runs | 31, 32 and 28 | 34, 43 and 35 |
| The import alone, once | 28 | 43 |
| The backfills alone, once | 35 | 39 |

All six runs meet the goal of 50 ms more. The earlier single run's 84 ms did not repeat, and its cause is still unknown. Nothing was changed for its sake.
One run of 20.9 M records imported 1.03 M a second, sent 3.2 M a second to one client, and gave 10,633 rare ones in 0.03 s.

## A model-run check, as a user

The tests are in `test/regress/backfill/users_test.go`. Two failed before their fixes:

- Narrowing `all` or a prefix to a list imported everything again, and refused every cursor. A scope now inherits from one that covers it.
- `driftwood backfill` ended if the relay restarted while it waited for the import.

These held: no request fails while any other node of three loses its power, or has a stalled or full disk. Each of three zones is lost in turn, with no new fetch. A damaged copy is mended unread.
A redaction erases files that a restore has forgotten. Accounts that were inactive during the import bring their records back. The list changes amid churn. A host of 3,000 accounts is gone 5 s after its takedown.
A gap's repair takes as long beside an import as without one. `make demo` gave 1.6 M posts.

**Backup.** As for the window, a backup lists the files and the stores hold them. With the stores lost too, all is imported again, and old cursors are refused. Copies in the bucket were not built: redaction,
purges and restores would each have to reach them, and each purge would upload everything again.

## What is left

Some of it has [since been done](kept-records-last-gaps.md).

- No stock client of the archive has been run. In a third try, npm gave 404 for `@bsky/jetstream`, and the Go proxy 403.
- With a bucket, the window outlasts the loss of every store, and kept records do not. Those of hosts that are gone are then lost.
- `listReposByCollection` orders by each account's oldest record that is left, which is not always its joining.
- Purges run on one store, and were never timed. Deaths on disk were timed only from the page cache.
- The rest of the [earlier list](kept-records-at-scale.md#what-is-left).
