# A restore loses the events that the bucket has past its backup

**Open.** A model-run reading of the manual listed it. The test is `TestARestoreKeepsTheCommitsThatOnlyTheBucketHasPastItsBackup`, which is expected to fail.

**How it shows.** Up to an hour of events is in the bucket and not in the newest backup. A restore gives up their seqs and reads the hosts again. Where a host no longer replays them, a `#sync` stands in for commits that the bucket still has.

**The cause.** Only the state says which seqs exist, and segments do not have what it needs to go on behind them.

**No fix was built.** One would need:

- A command that takes each event of those segments with no judging, and sets its account's head and status. The hosts' cursors could stay at the backup's, since a replay up to a head is dropped.
- The identities, moves and vouching of that hour, which segments lack. With the backup's, the heads that were taken would be judged by older hosts and keys.
- A way to tell the lost relay's segments from a rehearsal's, which may have other redactions, and from those of a later restore.
- The kept records of that hour, made again from the feed.

A shorter `--backup-every` bounds the loss.
