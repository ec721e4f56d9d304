# Recorded histories, erasure by content, and rulings that outlast a restore

**The problem.** Five known bugs (G31, G33, G36, W10, K3) and four that the README lacked (X9 to X12) had one cause. The relay guessed whose a file was, or whether it had the right bucket, from ranges of ids, upload times, a level, stamps and an hour's silence. Each earlier fix moved one guess, and several caused the next bug: [N43](bugs/bug-N43-late-store-keeps-erased-bytes.md), [Q43](bugs/bug-Q43-erased-beside-a-copys-object.md), [G33](bugs/bug-G33-a-rivals-ids.md).

## Erasure searches the unknown files

An unknown file used to be kept whole or deleted whole, by a count of redactions in its range of ids. Now each is searched (`role/store/unknown`), whoever wrote it, and the leader remembers which are clean.

| File | What is done | What failed on paper |
|---|---|---|
| A segment | Written again under a higher id from the top of its own unknown range. A newer backup finds it as an orphan | In place: that backup has the file's size, and other stores would "mend" it. A fresh id: after the next jump it would outrank this state's own segments |
| An extent | Each batch that holds the account becomes a hole | A notice of the same length, with a forged CRC, would save the batch's other events. An order record names bytes that never change, and all repair rests on that |
| Damage | It cannot be searched, so it goes, after three reads | |

Another history's seqs say nothing of a redaction's `Through`. So an account is covered at any seq, unless the redaction was made before the file and the account has been restored since.

**"Erased" and late uploads.** The state already listed each upload until it had succeeded at the first try. Now an entry ends only when every try was answered, or a plug is in its place. While a retired file has one, the API's `erased` stays below the redactions that it would undo, and the command names it. The state's own count goes on, or one lost answer would keep all later redactions from being carried out. That removed both waits of a minute, and the file `uploading`.

Two histories that the relay cannot tell apart, on a bucket without conditional writes: a PUT that was dropped, and one that a gateway still holds. The safe error is not to say "erased". The state forgets the upload with its seqs, and a restored one never knew of it. That is the stated limit.

## The lease names the newest history

Each jump draws an id, which is in the lease and in the names of objects. A store writes its own over an earlier one, and marks a later one as contested. Both relays record that in their logs, where it stays until `cluster adopt-archive`.

- A list of ancestors was designed first, to tell an earlier history from a foreign one. It is not needed, since a start now reads the lease before it jumps.
- Adoption first only overruled the rival's claim. Two running relays would then have overwritten each other in silence. It now begins a history above both, so a rival that still runs contests it anew.
- A separate object `conflict`, for the operator to delete, needs bucket keys at the operator's desk, and a second GET in each look.
- The 16 s before a first deletion stay: they are the time that a running original has to object.

**A folder's place** is a digest of the machine id, the path and the inode. The first two alone miss the commonest copy: in a container, where they are always the same. A node that finds itself in another place *and* in a new history tells the leader. One voter that moves in a running cluster does not.

Two histories that the relay cannot tell apart (what is left of K3): a disk's image on a clone of its machine, while the original is stopped; and that machine after a power cut. To keep would stop expiry after every restart, so this is a limit. A restore into a new folder counts as the operator's word.

Deleting only the objects that a moved relay has written itself was dropped. It needs the ancestors again, and saves nothing in the first retention.

## The bucket is compared with the catalog

Each process of a store lists the archive under each leader. What is missing the first time waits for `skip-lost`. What it has listed before has vanished, and the state records that, so consumers are led past it, and status, health and a metric say so (F3). An edge asks the leader, where it used to list for itself. An unfinished copy of the prefix and a bucket that lost objects during an outage look the same, and both wait. That replaces the levels.

To call nothing lost without an operator would have been simpler still, but one lifecycle rule would then stop every replay from the oldest event.

The stamps could not go wholly. Asking the other nodes for the segment just uploaded fails on paper: two stores on two copies each upload it in turn, and then agree. So a store writes a new stamp before each upload, and asks the others whether they see it. The leader keeps nothing of that, and its two patiences are gone.

Two faults of the first version were found by reading it. Uploads waited for the first listing, so a bucket that could not be listed filled the stores. And a sweep needed a new stamp, which a full bucket refuses.

## Rulings

Takedowns, bans, redactions and their reversals are rows of the state, stamped with the head and a count, so they sort across histories without a clock. Stores append them to a file, and merge them into one object. A restored leader asks every node that it knows of before it serves, and a store that turns up later offers what the state lacks.

- Only a relay that holds the lease uncontested writes the object. Otherwise a redaction on a trial copy would reach the original, as one test showed.
- A redaction that is applied again covers everything up to now, since the hosts have sent the same events again. If every copy of it is late, that takes in what the account has posted since being restored.
- An address from a backup may be another cluster's by now, so the request names the cluster.

### Three leads, staged

They had been found by reading only. Each was staged on whole nodes, on virtual time.

| Lead | What the unchanged program did | Rule | Test |
|---|---|---|---|
| A leader dies between a restore's jump and its call for rulings | It replayed redacted commits. "Restored" was inferred from the head, which the jump moves | The jump records a `Setback`, and the state the last one whose rulings were sought. Every leader seeks them, before it serves, while the two differ | `TestARestoreThatIsKilledAfterItsJumpUndoesNoRuling` |
| Found beside it: the bucket gives its lease, and answers 503 for the rulings | The same. A failed read looked like no rulings | The reply says whether the archive was read. If that had named a history, the start waits for it, or for `skip-recovery` | `TestARestoreWaitsForTheBucketsRulings` |
| An account is restored by name before its host is asked | It announced as active a deactivated account that no host had shown. "Active" was only the zero value | Its status is unknown until its host answers. The command says so, and a second one overrules that | `TestARestoredAccountThatNoHostHasShownGetsItsHostsStatus` |
| A batch gets its seqs after its stores' end, before they are found down | It does. Health names the stores. After a power cut of all three and of the node that read it, two stores give the event at its seq | None is needed | `TestACommitThatGetsItsSeqJustAfterItsStoresEndIsSaved` |

- Asking for rulings at every start needs no record, but a silent node would cost each failover 15 s. Applying them before the jump would give their notices seqs that the lost history has used.
- An account that a host has shown still gets its last known status at once, since its `#account` events are read during a takedown. At a removed host that can be out of date, exactly as for that host's other accounts. To wait there would leave the reversal without effect for good.
- `TestARestoredAccountIsCheckedAtAHostThatWasNeverRead` demanded the false "active" between `takendown` and `deleted`. It now forbids it.
- Stores that end just before a batch's seqs cannot be told from stores that end just after. Two of them, in two zones, have synced it either way, so one lost machine or zone leaves a copy.

**X14 stayed open here,** and was [ended later](bugs/bug-X14-full-bucket-at-a-restart.md). A full bucket takes no lease, so a restart looks like a disk's image beside a running original, which could not object. To delete then would widen P1's limit, which covers only a stopped original. An original could object by deleting an object, which a full bucket allows. That was not built: it is a second protocol in front of the only copy, for a fault that costs time.

**A second reading** found that the lease had stood in for the bucket. Each of these failed in two runs of two, and its twin without the trigger passed.

| The unchanged program | Rule | Test |
|---|---|---|
| With no lease, as after X14, one 503 for the rulings let it replay redacted commits | A restore waits if its state had an archive, or a node has one that it cannot read | `TestARestoreWaitsForTheRulingsOfABucketWithNoLease` |
| Started without `--archive`, it did not wait for them | The same | `TestARestoreThatIsNotGivenItsBucketWaitsForTheRulings` |
| After a skip, a bucket that took no lease was never asked again | A store also reads them while the lease is out of reach, and writes only as its holder | `TestSkippedRulingsApplyLaterThoughTheBucketTakesNoLease` |

The first try made an operator skip a dead bucket twice, so the `Setback` now records the first skip.
That was too wide: a skip of *the archive names a later history* counted too, and one 503 then let the old disk replay redacted commits. Now only a skip of a bucket that gave no answer counts (`TestAnOldDiskThatIsChosenToGoOnWaitsForTheBucketsRulings`).

**A wrong guess:** that a backup from before version 6 serves before it has its rulings. A restored state has no members, so it moves to that version before its seq jumps. `TestABackupFromBeforeTheUpgradeUndoesNoLaterRedaction` passed on the unchanged program. What was ruled before the upgrade and after the backup is in no store's file, and is undone as it was in those releases.

**What is left,** by reading. A store that does not answer gives its own once it has joined, as the manual says.

## What it removed, and what it did not

Gone: `ask.go`, `level.go`, `places.go`, `rivals.go` and `trace.go` (309 lines), and 1,147 lines in all. Four timers (the rival's hour, the late upload's minute, and the two patiences for stamps), the count of changes of the lease and the asker's three. Twelve fields of state or status: `Rivalled`, `Restored`, `At`, `ArchiveLevel`, `Level`, `Split`, `History`, `Stamp`, `Unstamped`, `Rival`, `Recent` and `Unanswered`.

It added 2,881, so the product grew by about 1,700 lines. About 700 of them are the rulings, 450 the search, and 300 the stores' room and plans.

**The leader still keeps the orphans in memory** (`upkeep/orphans.go` and `standby.go`, 299 lines). Adopting them into the catalog was designed and not built. The catalog has one row for each file, by its last seq, with no gaps. An orphan can have several runs, overlap two segments, lack a block that another copy has, or be a copy's with more redactions. No known bug rests on it, and a mistake there deletes the only copy.

## Details that left the manual

- It waits for the events that ingest nodes had read, and up to an hour for parked commits that no store has the room to move.
- Unknown files are searched too. An unknown extent loses each whole batch that holds the account, and other files only the account's events.
- The command fails, and the relay keeps trying, if the bucket will not delete.
- It also fails if an upload got no answer and the bucket ignores `If-None-Match`, as B2 does. The bytes are then gone, but may yet arrive. No erasure counts as done until those seqs expire.

A consumer that reaches lost events gets `OutdatedCursor`, with the cursor to go on from. If they may still exist, it is closed with code 1011 and can try again. `cluster status` shows a row `Lost`. Put the files back, or give up those seqs with `driftwood cluster skip-lost --yes`.

| Events that are | Count as lost |
|---|---|
| Missing or damaged on every store that should have them | At once. A dead store counts when an empty node takes its address, or after `cluster drain --no-wait` |
| Damaged in the bucket, or gone from it while a store watched | At once |
| Missing from the bucket when a store or a leader starts | After `skip-lost`, since a copy may be unfinished |
| Missing from the stores, and from before a restore | After `skip-lost`, since an unknown store may have them |

A damaged file's sound records are still served. Lost events hold up any erasure, and if they were still in extents, rewriting too. The relay gives up by itself only events that every copy shows damaged, once under a fifth of the room, and less than ten minutes' worth, is left.

## Tests

`test/regress/restore/{erasure,rulings,rivals}_test.go`, `test/regress/stores/{missing,bucket}_test.go`. Thirteen of them were run against 83d8e9e, and all failed there.

`TestNoMixOfRestoresAndRedactionsLosesOrBringsBackAnEvent` goes back and forth in a tree of backups. Its fourth seed found a false "erased": an erasure that went back to rewriting still counted a sweep from in between, which had searched nothing. After that fix 30 seeds passed.

Of the 43 cases L1, L2, L4, L5, L7 to L9, W4, W10, S1, S7 and S8, all hold but `K21`, as before.

| Removed or changed | Now | Why |
|---|---|---|
| `level_test.go`, `places_test.go`, `TestOnlyLaterEventsThatWereUploadedLaterShowARival` | `TestOnlyASegmentThatAStoreHasSeenVanishIsLostWithoutAnOperator`, and the unchanged tests of old and split copies | The mechanisms are gone |
| Three tests of the lease's questions | `TestAHistoryThatFindsALaterOneDeletesNothingThoughThatIsSilent` | Nobody asks |
| Seven tests of which ids an erasure gives up | `TestNoErasureEndsTheKeepingOfUnknownFiles`, `TestEveryUnknownFileIsSearchedForEachRedactionAndNoneIsGivenUp` | It gives up none |
| Three tests of late uploads without conditions, and `TestLaterUploadsThatGetNoAnswerHoldUpNoErasure` | `TestAnErasureNames...` (two), `TestUploadsThatWereRefusedLeaveNoDoubt` | They demanded "erased" after a minute |
| Tests of rivals that ended with a restart | They end with `adopt-archive` | |
| `TestABackupOfARunningClusterRestoresIt` | A later ban must be there | It demanded X9 |
| `TestAnOlderStateKeepsTheEventsThatWereRewrittenSince` | Compares only the saved seqs | The takedown is announced again after them |
| `TestABackupAloneRestoresAllButTheEventsThatAreNotInTheBucket` | 1011 first, and the same notices after `skip-lost` | |
