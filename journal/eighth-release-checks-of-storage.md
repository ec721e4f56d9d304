# Checks of storage before release 0.8

A model-run check read each change to rulings, kept records, deletion and backfill plans as it landed, and staged what it seemed to overlook. It used the harness, in virtual time unless real processes are named. A find had to repeat, and to pass without its trigger.

## Finds

| | What happened | Came with | Outcome |
|---|---|---|---|
| 1 | The import of the directory ended at a page that was cut within an overlap, after 6,000 of 20,000 operations | Reading long pages in parts | Fixed |
| 2 | Rulings that were accepted after a rejection were confirmed and not saved. The next restore served redacted commits | [Rulings as objects](rulings-as-objects.md) | Fixed |
| 3 | A refused widening joined an import after a loss, and backfills got 503 for good | [The budget](kept-records-budget.md) | Fixed |
| 4 | A relay near its budget answered 503 for good after one lost file | The budget | Fixed, if the stores hold the records twice |
| 5 | Three backups with a purge after each kept 34 MB beside 10 MB of records. An erasure then had no room, and health was ok | [The rule for deletion](one-rule-for-deletion.md) | Fixed |
| 6 | The backup of a relay with a full disk hung | The rule for deletion | Fixed |
| 7 | Each erasure that follows a backup leaves its files behind once more. On a store of 64 MB with 11 MB of records, the fourth waited for room | The rule for deletion | **Open.** Health now names the room that backups take |
| 8 | A redaction on an image of a disk reaches the original through the bucket, unasked, though its command failed. The original replayed none of the account's 5 saved commits | It is the rest of K3, whose test ends before the original starts | **Open**, and stated in the manual |
| 9 | An upgrade from ee316e5b amid a widening hid all 5 records of an account whose host was gone. So did a lost file, for a paused account that had written nothing in it | The fix for a purged gap | Fixed. The case of the upgrade needs the old program, and has no test in the tree |
| 10 | After a restore from a backup that is older than the retention and from before a widening, only unknown files had the records of hosts that are gone. They expired while the relay waited for `skip-lost` | Not traced | Fixed. It took a retention of 60 s and the command after 3 minutes, in 5 seeds of 24 |
| 11 | [A backfill that resumes across a restore](bugs/bug-a-resumed-backfill-after-a-restore.md) had 3 of 7 records, with no error and no `lacking`. In the lost history an account had paused and returned, and its host no longer replays those events | Not traced | **Open** |

Finds 1 to 9 and 11 were staged after reading, and find 10 came from random runs. Each fix was checked by a test or the seeds of its find. Only the first case of find 9 was also run on ee316e5b, which kept the records.

## What held

| Change | Staged |
|---|---|
| Plans as new as the feed | A plan is whole or says what it lacks, with and without `dids`: after a gap, a pause, a takedown, a first commit and repeated records |
| Rulings | A backup by the real ee316e5b, then an upgrade, a move, a redaction and the loss of the node: the restore asks before it serves. So did three nodes from a backup, a voter's folder and old disks, and with a leader that died |
| One store uploads a ruling | 32 bans from four callers, with uploads that were slow or failed and a paused node, and then the loss of all three disks. In 24 seeds, every ban that had no warning was restored |
| The budget | 88 seeds of budgets, widenings, pauses, gaps, power cuts and restores. Seven ended early, at the lost records of a host that was gone: one passes since the rule for deletion, and six since the fix for find 10. Until then no plan was short without `lacking`, and none had a false record. A widening that is taken back, a pause or a takedown at the budget with no export, and a redaction while the first import waits |
| A lost file with an account's return | Eight variants |
| Files that backups name | 21 seeds of backups, purges, widenings, redactions, lost nodes and restores, on one and three nodes, with and without a bucket. A further one waited, since the script did not remove its lost stores. 100 backups on a disk of 24 MB did not delay the feed |
| Erasure of those files | 13 seeds with a store that drained, was lost, lost its power, or was slow or full. No erased row came back, and each restore was whole |
| Images | One that was taken amid an upload, and then idled or purged, deleted nothing that its original needed. The feed and backfills went on while an erasure waited for the word |
| Version 7 and the step to 8 | Three real processes, with and without a bucket, went from ee316e5b to this program and partly back, with a redaction and a ban at each step. They were then restored from a backup of version 7 |
| A trial of this program | It was restored from a backup of the real ee316e5b, on the same bucket, and redacted. The original went on with all its events, was upgraded, and asked about the trial's rulings |
| A backfill that resumes across a restore | It ended whole after a lifted takedown, also with two restores or a host that then fails, and after a pause, a `#sync`, a gap and a dropped backlog that the host replays. After a redaction its cursor was refused. So was a made-up one after a host's takedown, which had left the app no row |

The successors of the replaced tests of rulings and of K3 were read, and demand as much as those did. Those of the amended copies and of the stand-ins were not compared step by step.

## Not staged

- The deletion of version 6, the count of parked extents, and a truncated listing with no token were only read.
- So were the sixteenth as the least budget, rulings of version 7 in a bucket with no listing, a hole with too few seqs, restatements from version 6, and folders with amended copies.
- No real bucket was used, and no store was larger than 64 MB where room mattered.
