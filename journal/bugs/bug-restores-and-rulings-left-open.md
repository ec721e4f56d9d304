# What a restore still gets wrong about rulings

**Found by** two model-run checks of the rulings' fixes, on real processes, each with a control. All are open. `TestAStoreOnAnOldFolderDoesNotAnswerForItsLaterRulings` and `TestARestoreRelaysNothingThatWasWrittenDuringATakedown` are expected to fail.

## Withheld commits

Take a backup, take an account down, let it write, restore it, and go back to the backup. What it wrote meanwhile goes out as commits, where a `#sync` had stood in. 1879d136 does the same. The reversal records no rev through which commits were withheld. No fix was tried.

## Rulings that a restore misses

| Steps | What happens |
|---|---|
| Under 1879d136, with a bucket: copy a lone node's folder, then `hosts add`, `hosts takedown` and `crawl close`. Upgrade. Put the copy back, start this program, and run `cluster skip-recovery` | The host is not read, the crawl is open, and after `hosts restore` the dropped backlog is relayed. `isOutdated` takes restatements only for a state from a backup file. Without that rule, an old disk that ran alone and rejoined overruled a sound cluster |
| With no bucket, restore while one holder of a takedown is stopped, and the other runs on an older folder | That one's answer counts, so the restore does not wait. The takedown is undone until the stopped store returns |
| Restore while the bucket that alone has a takedown is down | The same, until the bucket answers |

## A lead

With three nodes, one crowded and starved and another killed, the status showed no new head for 17 to 21 s. It had no control.
