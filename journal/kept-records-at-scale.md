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
- `listReposByCollection` keeps the hashes of the accounts that a listing has given, and another node rebuilds them once. Each page had read a million rows again, and repeated accounts beyond those.
- **Kept records delayed the feed.** A host's share of the disk is a quarter of the free room, which they reduced to a quarter. The feed so slowed down before the stores were full, and they never gave way. They now count as free room. The price: a flood that fills the window drops them.
