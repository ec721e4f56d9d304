# Rulings that a restore missed

**Found by** two model-run checks of the rulings' fixes, on real processes, each with a control.

## A store on an old folder

With no bucket, one holder of a takedown was stopped, and the other ran on an older folder. A restore waited for all stores but one, since two have each ruling, so it went on without the takedown.

Nothing tells an old folder from that of a store to which nothing has happened since. So the restore now waits for every store that is silent, unless a later view shows that it had left.

**Cost.** A restore without a bucket needs `skip-recovery` for one lost store whose address stays unused, where it took two. A start that is no restore does not wait.

**Test.** `TestAStoreOnAnOldFolderDoesNotAnswerForItsLaterRulings` (regress/restore).

## A restore in a new folder

A model-run check of the core restored three nodes into an empty folder, with a new `--join`, while the old stores were only stopped. It led at once, without the takedown. The wait for stores excused every former voter, as one that the start had waited for already. But that earlier wait goes by the folder's record, which a new folder lacks. Now only the addresses are excused that were silent when an operator skipped it. The wait names every silent store, since one skip gives up them all; at first it named only one.

**Test.** `TestARestoreInANewFolderWaitsForTheStoresThatWereVoters` (regress/restore).

## A silent bucket

A restore does wait for its bucket. But that wait told the operator to skip it "if the relay has not run since", which is true of most restores, and the skip also gave up the bucket's rulings. It now names both conditions.

An old disk of the bucket's own history needed no skip. It read the rulings once, after its jump, and took an error for none. It now reads them before, and waits while the bucket fails to give them. An [earlier attempt](bug-known-09-no-replay-before-the-time.md) waited at every error, which stopped a restart beside a bucket that only refuses lists. So a start still goes on if the bucket says that the object is absent, or denies these keys.

**Cost.** A power cut waits for two more GETs to succeed, and needs no operator.

**Tests.** `TestAnOldDiskWaitsForRulingsThatTheBucketFailsToGive`, `TestARestoreBesideASilentBucketGoesOnOnlyIfItsRulingsMayStayUndone` (regress/restore).

## Disks from before the upgrade

Under 1879d136, with a bucket: copy a lone node's folder, then `hosts add`, `hosts takedown` and `crawl close`. Upgrade. Put the copy back, start this program, and skip its wait. The host was not read, the crawl was open, and the dropped backlog was relayed.

Only [restatements](bug-core-07-rulings-from-before-the-upgrade.md) record those decisions, and only a state from a backup file took them, so that [an old disk's](bug-stale-restatement.md) could not overrule a sound cluster. Now any state does that goes back at the very head at which it moves to version 7.

A cluster that was rolled has no later history in its bucket, so its old disks looked like a power cut. A restatement from a later head now shows that they are old. If a member is down, the state would jump at version 6, and then take those rulings for an upgrade that was turned back. So it waits for its members.

**Test.** `TestDisksOfTheSixthReleaseTakeWhatWasDecidedUntilTheUpgrade` (upgrade).

## Left open

A model-run check of these fixes found two more forms.

- A host that 1879d136 removed after the backup is read again. That release recorded no removal, and a host that is absent at the upgrade may have expired. `TestARestoreReadsNoHostThatTheSixthReleaseHadRemoved` (upgrade) is expected to fail.
- With no bucket, voters on disks from before the upgrade ignore the restatements that current stores offer. Only the bucket is asked before the jump, and the stores' files may also hold [an old disk's](bug-stale-restatement.md). No fix was tried.

## A lead of the first checks

With three nodes, one crowded and starved and another killed, the status showed no new head for 17 to 21 s. It had no control.
