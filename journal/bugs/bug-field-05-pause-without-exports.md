# A pause emptied an account whose host gives no exports (field/05)

**Found by** a model-run check that staged the habits of real hosts.

**How it showed.** An account was deactivated for 2 s at a host that refuses `getRepo`. A backfill then had 1 of its 22 records.

**Cause.** A deactivation ends all kept rows, and only an export could pay the debt of the return.

**Fix.** After two failed fetches, the reader *recalls* the rows from the kept files, passing over the deaths that were only pauses, and sends them as an entry. No `sync` opens it: with a list of collections, that would have had apps drop their other records. The debt stays, and is counted. The sequencer takes such pieces only while no missed change lies behind the debt.

A first version ended the debt of an account whose host had just gone back, before that was known. An export of another head now prevents a recall.

**Elsewhere.** A reversed takedown takes the same way. Rows that a redaction covers, or that a lost file has withheld, are not recalled.

**Test.** `TestKeptRecordsComeBackAfterAPauseAtAHostWithoutExports` failed on 1879d136. The find's case holds.

**Cost.** A recall reads every file that has the account, one at a time on each node. A purge, at the earliest an hour after the pause began, still removes the rows.

**What its check found.** These, each with a test.

- A record that was deleted during a takedown came back (f-records/02). A recall now needs the host to name our head or, if it names none, the account to await no check. `TestNothingIsRecalledWhileTheHostNamesAnotherHead` failed before.
- A new import dropped the rows of paused accounts (f-records/05). It now carries them under a topic that only a recall reads, until the next purge, unless a file is lost. `TestAnAccountThatIsPausedThroughANewImportGetsItsRecordsBack` failed before.
- A `#sync` from before version 7 had left no death, so a recall undid its deletes (f-records/06). No pause from before the upgrade is recalled: `TestNoPauseFromBeforeVersion7IsRecalled`.
- Rows that made up the head's tree ended the debt, though an earlier `sync` had never come (f-records/08). No recall ends a debt any more.
- A `#sync` of an account that 1879d136 had imported, and so had no known root, did not prevent a recall (f-records/10). The state now remembers it: `TestNothingIsRecalledAfterAChangeThatNoRootDisproves`.

Still open, each with an expected failure: a purge during a pause removes the rows, and a missing file is given up although it has a paused account's.
