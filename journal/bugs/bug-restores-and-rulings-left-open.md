# What a restore still gets wrong about rulings

**Found by** two model-run checks of the rulings' fixes, on real processes, each with a control. All are open, and none has a test yet.

## A replayed pardon

Take a backup. Take an account down and restore it, or do that to its host. Delete the account at its host, stop or ban the host, and restore the backup. The feed's last word is `#account active`, though consumers had been told `deleted`. If the account was taken down again instead, `active` stands for one seq.

**Cause.** `PardonAgain` announces the backup's status before the host has answered. It was added because consumers who had heard only of the takedown were never told of its end, which is the commoner case, so it stays. The announcement could be owed until the host answers, as after a live `hosts restore`.

## Rulings that a restore misses

| Steps | What happens |
|---|---|
| Under 1879d136, with a bucket: copy a lone node's folder, then `hosts add`, `hosts takedown` and `crawl close`. Upgrade. Put the copy back, start this program, and run `cluster skip-recovery` | The host is not read, the crawl is open, and after `hosts restore` the dropped backlog is relayed. `isOutdated` takes restatements only for a state from a backup file. Without that rule, an old disk that ran alone and rejoined overruled a sound cluster |
| With no bucket, restore while one holder of a takedown is stopped, and the other runs on an older folder | That one's answer counts, so the restore does not wait. The takedown is undone until the stopped store returns |
| Restore while the bucket that alone has a takedown is down | The same, until the bucket answers |

## A lead

With three nodes, one crowded and starved and another killed, the status showed no new head for 17 to 21 s. It had no control.
