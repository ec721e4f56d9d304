# Kept records at scale

It follows [kept records](kept-records.md). **[x]** marks arithmetic.

## The problems

- A rare collection cost a directory and a page from every file: minutes at 25 billion records.
- One lost file had everything imported again.
- The import's 590,000 records a second were CPU time divided by cores. Run on 8 cores with records of real shapes, it did **221,000**.
- Downloads had no bound in memory, and nothing compared the rows with the accounts' heads.

## Digests

A *digest* is a kept file that spans 16 large ones. It has copies of every topic that takes under 16 KB in each, which is what a store reads at least, and names the topics that it omits. Sixteen digests make one of the next tier, up to three.
The leader lists the fewest files that span a range, and a node goes down a tier where a digest omits something that it wants. Purges and redactions treat digests like any file.

| Option | Why it lost |
|---|---|
| Move rare topics to files of their own, with no copy | Their pages would span a thousand blocks of a backfill of everything, and each block would decode them all |
| A merged directory | It saves the directories, and still reads 16 KB from each file for a row or two |
| A file for each collection | A file a second for each of thousands |

## Losses

| The lost file | Is mended by |
|---|---|
| A digest | Making it again |
| Of the log, within the window and not yet passed by a purge | The window, with the same seqs. This is the case after a restore |
| Any other | Its *roster*, the shard keys of its accounts, which its digest holds. Those accounts owe their records. The log gets a digest at least hourly, and the window gives the keys since then |
| One whose roster is lost too | Importing everything |

A lost file of the log may have had deletes, and the ends of accounts. Its stand-in therefore has a death for each of its accounts, and an `account` row for each that is inactive. Earlier names are refused, since their plans said that they lacked nothing. Cursors stay valid.
Rosters in Raft lost: 400 MB for 100 M accounts, and more with every file of the log [x].

## The check

A round takes 256 accounts, reads what a backfill would send of them, and builds each one's tree. A root that is the head's proves every record, with no host. Otherwise an export decides, since a record may be unfit, a quiet account has no root yet, and a list of collections makes no tree.
A round asks for four exports at most, reads for a twentieth of its time, and is followed by ten minutes of rest. So it finds a systematic fault soon, and would need seven years to visit 100 M accounts [x].

## Bounds

- Blocks are made within a 32nd of `--memory`, four for each core at most, and sent within another 32nd. A reader that has stalled for 5 s gives its part to one who waits. Nobody is refused for that, since one client skips a refused block.
- A node asks the leader for 2,000 lists a second at most. A made-up name can touch no more than two files' worth.
- Deaths call for a purge at a 32nd of the memory, and a purge takes at most twice that. At an 8th a node answers 503.
- `listReposByCollection` keeps the hashes of the accounts that a listing has given, up to 50 M in 32 GiB, and another node rebuilds them once. Each page had read a million rows again, and repeated accounts beyond those.
- **Kept records delayed the feed.** A host's share of the disk is a quarter of the free room, which they reduced to a quarter. The feed so slowed down before the stores were full, and they never gave way. They now count as free room. The price: a flood that fills the window drops them.

## The import

Roofline [x]: a record and its share of the tree are about 400 bytes. Hashing and parsing them takes about 1 µs, and compressing the row 0.7, which was measured. Seven cores would so do 4 M a second.

| Change | Its gain, in single runs on 8 nearly quiet cores |
|---|---|
| None | 221,000 a second, at 15.2 µs |
| Gather, compress and store in three stages. Exports stay in memory while a 32nd of it lasts. Rows travel as bytes, and pages are reused. zstd's fastest level | 656,000, at 7.3 µs. These were not run singly. In the profiles system calls fell from 2.7 to 0.5 µs, and compression from 4.8 to 1.5 |
| A line for each host, and 262,144 accounts pending in place of 2,000 | 791,000 |

- The fastest level takes half the time. A like takes 89.9 bytes in place of 92.0, and a post 222 in place of 219.
- **The wrong guess** was that 2,000 pending accounts keep many hosts busy. Accounts arrive by pages of one host's list, so 1,490 of 1,505 fetches waited for their host's two slots. With real hosts, at 10 requests a second, that is 20 or 30 accounts a second in all [x].
- A host that fails eight times in a row, or falls 15 minutes behind one account in 2 s, has its line left to the log. Those accounts count as owed.
- What is left of the 7.2 µs: two walks of the tree 1.8, compression 1.5, reading and hashing the export 1.3, listing the records and hashing them again 0.6, storing 0.4.

## Figures

By `experiments/backfill`, on a quiet machine of 32 cores: 8 for one node with 8 GiB, the rest for 100 hosts without limits and the clients. Records have real shapes and random contents. Repositories are log-normal, with a mean of 650 records.
*Before* is the first version. The smallest size ran three times, alternately, and the others once. The largest fell just short of the 200 M asked for.

| Records | Import, a second | In its middle four fifths | CPU a record | The rare collection, first asked | All, to one client | Most memory |
|---|---:|---:|---:|---|---:|---:|
| 4.2 M, before | 264,000 to 321,000 | 319,000 to 397,000 | 12.6 to 15.3 µs | 2,113 in 0.04 s, reading 468 to 930 bytes each | 2.7 to 2.9 M/s | 822 MB |
| 4.2 M | 441,000 to 537,000 | 817,000 to 955,000 | 7.8 to 9.2 | 2,113 in 0.02 s, reading 216 | 3.2 M/s | 687 |
| 20.9 M | 888,000 | 999,000 | 7.3 | 10,633 in 0.03 s, reading 103 | 3.1 M/s | 867 |
| 198.7 M | 1,002,000 | 1,013,000 | 7.2 | 100,887 in 0.06 s, reading 75 | 2.6 M/s, over 32 M | 997 |

- A small import is mostly the 5 s for which it waits for more accounts.
- A rare record is 174 bytes of JSON, and was sent in 43 to 49. Reads are the process's, from the page cache. Its rows from the digests had the same seqs as those from the files. Accounts share 4,096 repositories, which makes its pages too small.
- A record takes 105.7 bytes on disk, digests included. The first million rows took 105.3, against 107.1 laid out by account, as Jetstream does, at the same level of zstd.
- **The live p99,** at 1,000 commits a second, in one run, by 5 s: 18 ms at rest. Beside a second import and 20 backfills that took 1.5 M rows a second, 84 ms at first, and then 42, 35, 37 and 37. The first misses the goal of 50 ms more. An edge joined in those 5 s too, and the cause was not found. During the first import, while accounts were also being listed, it was 35 to 114 ms.

## 25 billion records [x]

| | |
|---|---|
| Disk | 2.6 TB a copy at 106 bytes, in about 150,000 files and 10,000 digests |
| Import | 7 hours and 50 CPU-hours at the rate above. Hosts decide: one with 500,000 accounts, at 10 requests a second, takes 14 hours. A node runs 32 fetches, so at half a second each, nine need 22 hours for 46 M accounts |
| 20,000 rare records | 37 digests of the top tier, and at most 45 other files of the import, at a directory and a page each: under 3 MB |
| Everything, to one client | 2.7 hours, at 2.2 Gbit/s |
| Deaths | At 6,000 commits a second, if 7% end a record, 32 GiB call for a purge every 7 hours. **A purge takes about 20 CPU-hours, and writes all 2.6 TB again.** Four files at a time would barely keep up, and if they do not, backfills get 503. At 350 a second one is due every five days |

## What is left

- Purges run on one store, write every file again, and were not timed. They should be spread over the stores. Deaths have since gone [to disk](deaths-on-disk.md).
- The files never go to the bucket.
- No stock client of the archive has been run.
- `listReposByCollection` orders by each account's oldest record that is left, so an update or a `sync` can move an account back. It is then never missed, but can come twice if the listing changes nodes.
- The check is a sample.
- Mending a loss goes through all accounts. Digests above the first tier are served in no test but the benchmark.
- A disk that is too small makes the import begin again after each retention.
- Nothing in `cluster status` or the dashboard.
