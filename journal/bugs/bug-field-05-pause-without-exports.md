# A pause emptied an account whose host gives no exports (field/05)

**Found by** a model-run check that staged the habits of real hosts.

**How it showed.** An account was deactivated for 2 s at a host that refuses `getRepo`. A backfill then had 1 of its 22 records.

**Cause.** A deactivation ends all kept rows, and only an export could pay the debt of the return.

**Fix.** After two failed fetches, the reader *recalls* the rows from the kept files, passing over the deaths that were only pauses, and sends them as an entry. No `sync` opens it: with a list of collections, that would have had apps drop their other records. The debt stays, and is counted. The sequencer takes such pieces only while no missed change lies behind the debt.

A first version ended the debt of an account whose host had just gone back, before that was known. An export of another head now prevents a recall.

**Elsewhere.** A reversed takedown takes the same way. Rows that a redaction covers, or that a lost file has withheld, are not recalled.

**Test.** `TestKeptRecordsComeBackAfterAPauseAtAHostWithoutExports` failed on 1879d136. The find's case holds.

**Cost.** A recall reads every file that has the account, one at a time on each node.

**What its check found.** These, each with a test.

- A record that was deleted during a takedown came back (f-records/02). A recall now needs the host to name our head or, if it names none, the account to await no check. `TestNothingIsRecalledWhileTheHostNamesAnotherHead` failed before.
- A new import dropped the rows of paused accounts (f-records/05). It now carries them under a topic that only a recall reads. `TestAnAccountThatIsPausedThroughANewImportGetsItsRecordsBack` failed before.
- A `#sync` from before version 7 had left no death, so a recall undid its deletes (f-records/06). No pause from before the upgrade is recalled: `TestNoPauseFromBeforeVersion7IsRecalled`.
- Rows that made up the head's tree ended the debt, though an earlier `sync` had never come (f-records/08). No recall ends a debt any more.
- A `#sync` of an account that 1879d136 had imported, and so had no known root, did not prevent a recall (f-records/10). The state now remembers it: `TestNothingIsRecalledAfterAChangeThatNoRootDisproves`.

**A purge during the pause** still removed the rows. It now moves them to the topic that only a recall reads. They leave at a `deleted`, a `sync`, a redaction, or a death of their path. The rows of an entry with no `sync` replace those of their paths, or each pause would have left one more copy for good. `TestAPurgeDuringAPauseKeepsWhatTheHostNoLongerGives` was the expected failure, and now also counts the copies. The cost: the records of deactivated and taken-down accounts keep their room.

**A missing file** was given up although it had a paused account's rows, since a pause ends the debt that it waited for (f-records/05). It now waits for those accounts too: `TestAMissingFileWaitsForThePausedAccountsThatItHas`. On a large relay, most missing files will so need `cluster skip-lost`.

**Any lost file** also ended the recall of every earlier pause, since the deaths that stand for it looked like pauses. They now have the mark of a deletion: `TestAnothersLostFileCostsAPausedAccountNothing`. That was found by reading.

**A deletion behind a takedown,** which the fix had caused. A `deleted` or a tombstone during the relay's own takedown never reaches the log, so the hidden rows stayed. The sequencer now writes the piece that outdates them, which no feed shows. `TestADeletionDuringATakedownFreesTheRecords` was the expected failure.
