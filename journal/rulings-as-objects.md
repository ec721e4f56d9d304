# Rulings as objects that are never written over

**The problem.** Three faults had one source: each branch had one object, which every store wrote whole, and a restore read only two of them.

| Fault | How we knew |
|---|---|
| A slow upload took a confirmed ban out of the bucket | A model-run review staged it. With the old layout, `TestASlowUploadUndoesNoConfirmedRuling` restores without the ban in 3 seeds of 3 |
| [ops/04](bugs/bug-ops-04-no-rulings-during-a-contest.md): a backup from before a move missed the moved relay's rulings | Its test was expected to fail |
| Each command read and wrote all rulings ever made, and each page of a restore read them again | By reading |

## The objects

| Option | Verdict |
|---|---|
| A conditional write of the one object | B2 refuses the header, and each command would still write everything |
| One object for each ruling, named by its stamp | Nothing is written over, but strangers can make a million rulings. A listing of those takes 1,000 requests in turn |
| Objects for fixed ranges of stamps | Stamps are not dense, and a late ruling changes a range that was closed |
| **Batches, named by a digest of their bytes, and merged** | Chosen |

A store writes what the bucket lacks as one object: at once if a command waits for it, and otherwise after 5 s. Above 16 objects of under 1 MiB it merges some, of like sizes. In `TestYearsOfRulingsCostFewObjectsAndFewReads`, 1,500 commands with 5.2 MB of rulings ended in 8 objects, for 22.7 MB of uploads. A state that was current read none of them.

**One store writes.** At first every store uploaded each command's object, under the same name. The fake bucket did not mind, but SeaweedFS makes the second upload of a name wait for 2 s: on three nodes, 80 of 200 bans were done after 90 s. Now the leader asks the stores in turn, a second apart, and the others find the object 5 s later. All 200 then took 23 s, left 19 objects in the bucket, and were restored. Each is one run, on a loaded machine and a bucket with versioning.

**Why a merge needs no lease.** A name begins with the last stamp and the count, so an object sorts after any whose rulings it has, with more. A part is deleted only if it sorts before the merged object. So deletes form no cycle, however late they land. A listing that comes too late for a part has the merged object ahead of it. The first draft deleted every part but the merged name. Two programs that encode one set differently would then have deleted each other's.

The first rule for picking parts stopped at 1 MiB, and never merged one object of 0.3 MiB beside sixteen of 0.9. It was caught on paper, and a property test now covers all sizes.

A branch holds only what branch 0 lacks, so a trial that rules nothing leaves only its note. Nothing deletes a branch, since a no can be taken back.

**A listing is now needed, and that was overlooked.** `TestABucketThatCannotBeListedStillGetsUploads` demands a restart while listings answer 500. To go on at every such error would let an old disk serve redacted commits, which version 7 prevented with a GET. So each exchange also notes its last stamp in a small object that *is* written over. A late upload can only make that say less. It lets a current disk start without a listing, and stops a restore whose newest object is missing.

**Limits.** A missing object that is not the newest goes unnoticed at a restore. A living store writes it again within ten minutes, and a damaged one within a day. An old disk misses rulings at its start if the listing fails and a late upload has set the note back.

**Versions.** Below version 8 the two old objects are kept up, split as before: ee316e5b rewrites each from its own idea of the split, and would drop a ruling that lay in the other. The first plan left them alone afterwards. An upgrade test then showed an old program, put back on the bucket, missing a later ban in silence. Now they are replaced by a header of format 2, so it waits and says why. Until then a start that gets no listing reads them by name, since they have no note.

## Asking about other branches

A state that has gone back applies its own line, and then waits while another branch has rulings that it lacks.

| Option | Verdict |
|---|---|
| `skip-recovery` means no | Operators and scripts repeat that command through a restore, and would undo a ban without reading the question |
| Ask only about stamps after the state's last | A relay that restarts stamps above a trial that goes on ruling |
| Keep the answer in memory | Each later restore would ask about each old trial, until someone says yes to a redaction |
| Record a no as a ruling | It would outlive a restore, so a trial's no could reach the original |
| **A named question, answered in the log** | Chosen. The name ends at a stamp, since the other relay may still run |

The commands also work while the relay serves. So a start that skipped the bucket asks later, as a warning, and so does one that was made at version 7.

**Its check found a loss.** A start asks for the rulings after its last stamp, and a command waits for the last. Rulings that were accepted after a no had older stamps. They were confirmed unsaved, and the next restore served before it had them. A store that returns late had the same effect already. To read all rulings at each restore would not have mended old disks. Now a state that takes rulings out of order repeats them in a `RuledLate` with a new stamp. It does not during a start, where that stamp would hide the remaining pages from the next leader.

**Left: an image of a whole disk.** A later check redacted on one while its original was stopped. The image looks like a restart, so it wrote to branch 0, and the original took the redaction once an operator had told it to go on. ee316e5b does the same. An old disk of a relay that restarted and redacted sees the same bucket, and must take it. Two cures were weighed, and neither was built:

- A relay could keep to a branch of its own from each such start until `adopt-archive`. Then every restore of a lone node would ask, and each restart would leave a branch.
- A state that is told to go on could ask about branch 0 too. A no would have to outlive restores and the stores' offers, and a restore from a backup would still take the redaction.

The wait that the operator skips now says that the other's redactions may apply, and so does the manual.

**Mended since, for redactions.** Only a redaction destroys anything, and its erasure already waits for the word. So the first cure now holds from a redaction that is made after such a start until the word: `Backups.Apart`. A first version went by any erasure that waited, and an upgrade test then had a restore ask about a plain ban. A relay that redacts nothing leaves no branch, and a restore asks only if its backup is from before that start. To refuse the redaction until the word would have been less code, but an urgent one would then hide nothing.

Stores learn their branch by heartbeat and their rulings by another call, so a store could have written the redaction to branch 0 first. It now takes no ruling that is marked `Apart` until it has a branch, and checks the branch again after it has read its file. A model-run check then put back a disk from before the start, just after a redaction: the bucket had the new branch and not yet its history, so nothing asked. That branch now waits for the lease, as branch 0 does. The test that was expected to fail had also left the image's `rulings` file in the original's folder. Three set-ups that reboot, redact and restore now give the word first, and `TestARestoreUndoesNoRedactionThatAwaitedTheWord` has the case without it.

## Old disks without a bucket

[The second form](bugs/bug-rulings-that-a-restore-misses.md#left-open) of "rulings that a restore misses". The leader now takes a store's restatement if it was made between where this state stopped and where it started again. The leader decides that, and not the state, so it also holds while a member that is down keeps the cluster at version 7.

- The first try compared only the head at the upgrade. An old disk at the same head, which restated later, then brought back a removed host (`TestWhatAnOldStateRestatesOverrulesNothingLater`). Now the stamp must lie in between too.
- An older disk that ran alone on the sixth release, and was upgraded first, also falls in between. So a restatement now lists its state's jumps, and one that jumped over this state's head is ignored.
- **Left.** A restatement by ee316e5b has no such list, and an older disk that stopped at the very same head shows nothing in it. If that disk ran alone and was upgraded before the sound cluster was, what it restated applies. A restore and a bucket had that already. The decisions apply when the store is heard, which is just after the voters serve.

The first form and K21 [have pairs](histories-that-look-alike.md), so their tests now demand the safe outcomes.

## Withheld commits

At version 8 a reversal names no revs. The logs of version 7 still need the code, which is in `accounts/version7withheld.go`. The half that keeps redacted revs from coming back stays.

## Tests

| Was | Is | Why |
|---|---|---|
| `TestABackupFromBeforeAMoveUndoesNoRulingOfTheMovedRelay`, expected to fail | The same name. It demands the wait, the list, and the rulings after a yes | Fixed |
| `TestARestoreRelaysNothingThatWasWrittenDuringATakedown` | `TestARestoreAfterALiftedTakedownLosesNoCommitAndBringsBackNoRedactedOne`, in the same six forms | The promise is withdrawn. It now allows the commits from during the takedown, and no others |
| `TestATakedownThatEndsBeforeItsHostIsReadAgainRelaysNothingThatItHadWithheld`, expected to fail | `TestWhatWasWrittenDuringATakedownGoesOutOnlyOnceThatIsLifted` | The same |
| Four tests of withheld revs in `state` | The same, at version 7 | Only its logs have them |
| `TestAnOldDiskThatReachesNobodyLeadsNoSecondFeed`, expected to fail | `TestTheSecondFeedOfAnOldDiskSharesNoNewSeqAndEndsWhenItMeetsTheRelay` | K21 has a pair |
| `TestARestoreReadsNoHostThatTheSixthReleaseHadRemoved`, expected to fail | `TestARestoreFromBeforeVersion7DropsNoHostAndKeepsItsBans` | So has this |
| `TestTheSixthReleaseMisreadsNoRulingOfAnUpgradeThatWasTurnedBack` | Its first upgrade is to ee316e5b. `TestTheSeventhReleaseMissesNoRulingInSilenceAfterAnUpgradeIsTurnedBack` has this program's | An old program cannot read the new objects |
| `TestAMovedRelayKeepsItsRulingsInItsBucket` | It forbids the warning that it demanded | No restore undoes them unasked |
| `startAfterACopy`, and three tests that restore beside a copy's rulings | They answer no | The restore asks |
| `readsRulings` matched one object | It matches all, and their listing | The layout changed |

## Size

The review estimated 350 lines fewer. Outside tests the product has about 1,200 more: 1,470 added and 245 deleted. Some 550 are the questions, with their calls, routes and commands, and 450 the objects and merges. The withheld revs and the old layout can go with the logs of version 7.
