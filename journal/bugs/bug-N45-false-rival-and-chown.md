# N45: a false rival, files given away, and a retention lowered during the upgrade

**Found by** a model-run check of the fixes of [L5](bug-L5-unknown-files.md), [O5](bug-O5-procedures.md) and [L6](bug-L6-retention.md). The first two were new.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a restore and a change of buckets, health named a rival, and nothing was erased for an hour | A copy of the prefix dates the unknown objects anew | The events in the object must be later than the jump too | `TestOnlyLaterEventsThatWereUploadedLaterShowARival` |
| Root's `restore` gave a stranger's files under `sequencer/` to the node's user, through a link too | It changed the owner of all that was there | It changes none, and runs as that user | `TestARestoreByRootOntoADiskOfItsOwnLeavesTheFoldersOwner`, which fails without it |
| A retention that was lowered during the rolling upgrade cut the window at once | The state first noted it at the move to version 5 | Each sequencer remembers the longest that it has seen before that, and the upgrade brings the leader's | `TestAnUpgradeBringsTheRetentionFromBeforeIt` |

A list of the names that may be given away was the smaller fix for the second. But the node's user chooses where the link leads, and `log` is a common name.
