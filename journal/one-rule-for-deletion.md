# One rule for deletion

## The problem

A backup lists files, and the running relay went on deleting them. A restore then had to infer their rows from later files, and each such inference had a fault. The last was "a purged gap": a deleted record came back. And an image of a disk deleted objects that its stopped original listed (K3), by any merge, purge or erasure.

## The rule

A file goes if it has expired, or is replaced and no backup within the retention names it, or is erased on an operator's word. `cluster/deletion` is that and nothing else. Every offer of a store or of the bucket, every search and every sweep of expired objects asks it. The lease, a missing successor and a prefix that looks old can still keep a file that the rule lets go.

- **A backup is a command.** The newest one names every listed file with a lower id, and outlasts all earlier ones, so the state needs only its time and last id. It is noted before the copy and after it, for files that were begun between. If the log takes no entry for 10 s, the backup is given all the same, with a warning.
- **A row for each replaced file** says which backup names it. The files stay where they are, as spared ones, and so share the searches and bequests of unknown files.
- **A start that nothing vouches for is a backup to the bucket**, since the disk's original may list the same objects. It also sets `Unvouched`. While that is set and an erasure is due, nothing but expiry deletes in the bucket. `adopt-archive` clears both. Whatever comes to vouch for a restart need only make `rollCall` true, and a backup that the leader saves itself need only call `noteBackup`.

| Option | Why it lost |
|---|---|
| No rows: keep every unlisted file with an id up to the backup's | It also keeps what was replaced before the backup, and an erased object that a late upload brings back |
| Leave the files in the catalog | Every count, plan and erasure would need a second kind of extent |
| Keep only kept files, since later segments have the same events | It is a second rule. It would have saved 2 GB a store for each backup at 6,000 commits/s, by arithmetic |
| Let no named file give way | A backup every minute would then keep the whole window uncompressed, and stop the feed. Extents and segments give way, which loses no event. Kept files do not |
| An erasure deletes a named kept file | The restored state then has unpurged files beside purged stand-ins, which is the purged gap, and no longer needs a store that was down |
| An erasure writes a named segment again | A wide one would double the window. The listed segment already is that file |
| A new `redact` counts as the word | It is the very command that an operator tries on an image |
| Ask only if an old object has the account | It saves one command, and needs the search to end before anything is uploaded |

## What the first version got wrong

Found by reading:

- What an erasure leaves of an older backup's file has the highest id, and rows whose deaths are gone. It could have stood in for a newer backup's file. Its label now names its origin, and it stands in for nothing else. The relay's own replaced files stand in for none.
- The leader counted a file as clean once it had been written again. A late upload or an old disk could bring the old bytes back for a retention. It now forgets that file.

Found by a model-run check: a backup of a relay with a full disk hung on its own entry. And backups with a purge after each kept 34 MB beside 10 MB of records, which left an erasure no room, until the budget counted them.

The same check found that unknown files expired while the relay waited for `skip-lost`, though they had the only copy of a dead host's records. The leader now renews them while a kept file is missing, and through the import after a loss.

Found by `TestABackupAndTheBucketBringKeptRecordsBackWithNoExport`: the sweep that rewrote an object did not plug its doubted upload, so the command failed. Such a sweep now counts as unfinished.

## What could not be deleted

The estimate was 400 lines less. **`standin.go` and `undone.go` stay**, since nothing has kept the files of a backup that ee316e5b took, of one older than the retention, or of an old disk. Without them those restores lose the records of hosts that fail. Outside tests, the rule and its mends added 830 lines and deleted 244.

## The purged gap, where no file was kept

It still showed on that path. The death that stands for a gap has no row, so a purged stand-in cannot give it back.

| Tried | Outcome |
|---|---|
| Every purged stand-in is a gap | Not built. It hides the records of each failing host that has written, after any such restore |
| A gap only if a listed file overlaps a purged stand-in | It passed the old test. But a purge that empties a file leaves no stand-in: `TestAFileThatAPurgeHasEmptied...` then served a deleted record |
| Go by the account, in every import after a loss | It makes spare the rows of an account that already lacked records or was inactive, and whose tree may have changed since the last purge. A model-run check found that it hid all 5 records of such an account with no restore at all: after an upgrade amid a widening, and after the loss of another's file |
| **The same, only once a purged stand-in was taken** | Chosen. The state notes that in `LacksDeaths` until the import ends. The rows come back if they make up the account's signed tree |

An image still deletes replaced objects one retention after its start. By then its original's events have expired, and its kept records restore as from an old backup.

## What is left

- **An image's redaction still reaches its original,** as a ruling, once an operator tells that to go on. No object is deleted without the word, but the original's replays hide the events for good. [Two cures](rulings-as-objects.md) were weighed. `TestAnImagesRedactionWithoutTheWord...` shows it.
- A backup before each of many redactions leaves the touched kept files behind each time. On a tight store the fourth erasure waited for room, and health says why. To let those files go would end the wait at the cost of what a backup names.

## Tests

Two cases of the earlier finds restart a lone node and then redact in a bucket, so they now stop at the word: ops/11 `ErasureHangsAfterSkipLost` and store/05 `ErasureAfterBucketLossWasGivenUp`. A copy of each with `adopt-archive` before the redaction holds.

| Changed | Now | Why |
|---|---|---|
| `TestAnImageOfADiskDeletesNothingOfAStoppedOriginals`, an open bug | The same steps pass, and it also waits a minute. `TestAnImageErasesNothingInTheBucketWithoutAnOperatorsWord` goes on to the word, and `TestAnImageDeletesNoKeptFileThatItsOriginalLists` needs no redaction | The word is a second command |
| `TestAStandInThatLacksItsDeaths...`, and six more tests of stand-ins | Each runs from a backup, and from a copied state whose files are gone. The two of that name then run `skip-lost`, as the manual says: in 3 seeds of 16 the gap's death had a file to itself | A backup no longer reaches that code |
| The waits for rewriting in `regress/restore` and `regress/stores` | They delete the extents that stay for a backup (`harness.LoseReplaced`) | So the tests of orphans stage what they did |
| Tests that erase in a bucket after a restart | They call `GiveWord`, which fails on a contest | |
| Three tests named `...NeedNoAdoption`, `...NeedsNoAdoption` and `...NeedAnAdoption` | `...AreNoContest`, `...IsNoContest`, `...AreAContest` | They still demand no contest, but give the word |
| `TestABackupAndTheBucketBringKeptRecordsBackWithNoExport` | It no longer demands an empty store before it deletes that | The backup's files stay there |
