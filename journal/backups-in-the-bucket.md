# Backups in the bucket, and a restore of three commands

## The problem

A model-run trial lost a region. The bucket had the window, but the relay could be restored only because a backup had been taken by hand and copied elsewhere. That took nine commands, and then every consumer was refused with no remedy. `skip-recovery` ended whichever of eight waits was shown when it arrived.

## Backups

The leader says when one is due, and the first store that asks saves it (`sequencer/backup.go`, `node/backup.go`). It goes up in parts of 16 MiB, and a manifest makes it count.

| Option | Why it lost |
|---|---|
| The leader uploads | The manual lets a sequencer have no keys, or keys that only get |
| Note it as an operator's backup is noted | Each keeps the last minute's extents on every store for a retention: by arithmetic 144 GB a store, hourly at 6,000 commits a second. Named kept files would also [hold up erasures](one-rule-for-deletion.md#what-is-left) there. So the state has a third mark, which only the bucket honours |
| Write the manifest at once | The newest backup would list events that only the stores have, with the hosts' cursors past them. After a loss of all machines those are gone for good, where an older backup reads them again. So it waits until the bucket has them |
| Wait for those only twice `--rewrite-after` and a minute | The first version. A model-run check held up the segments for longer, and the restore gave up commits that the backup before would have read again. Only a relay's first backup still does so |
| Let a trial or a moved copy save too | `--latest` would restore the trial. None is saved without the lease |
| Make an erasure wait for a new backup, and delete the older | The state has no record: only rows, and notices that the relay wrote itself. The erasure already reaches the files that it names. It only brings the next backup forward, since that restores with no new import |
| Thin out old ones | Not built. It would save most of 72 copies of the state |
| Take up the events that the bucket has past the backup | Not built. They are relayed again from the hosts. To keep their seqs, the state's heads and cursors would have to be rebuilt from segments, which do not have the hosts' seqs of refused events |

A kept file that was replaced after the last listing of the bucket outlived its backup by up to an hour, until the next. `TestTheFilesOfABackupGoOnceItIsOlderThanTheRetention` had passed only while a start's listing came after the drop. The end of such a file's last backup now asks for a listing.

## The restore

`cluster finish-restore` is a client of the four commands that followed a start, and adds no rule to the relay. It ends only the two waits for lost machines, by name, and stops at any other. It adopts the bucket once, since a rival that still runs would contest it again each time. A flag on `restore` was weighed. But the losses are known only once the nodes have started, and the operator should see them first.

`admit-cursors` stores the seq of the last jump. A cursor in a jump up to there goes on after it, behind the notice that a doubtful cursor already got. A standing flag would also have admitted those of the next restore, unasked.

## One node

A drain was refused if it left fewer than two stores, and only a removal lowered that need. With `--yes` the drain now lowers it first. The same entry marks the store as draining, and that then no longer counts, so undoing the drain brings the second copy back.

Outside tests, all this added 1,089 lines and deleted 136. What a backup costs the live feed was not measured on a quiet machine.

## Tests

`regress/restore/latest_test.go` takes each procedure as the manual has it, and `TestABackupThatTheRelaySaved...` (regress/backfill) has kept records and an erasure.
