# A budget for kept records

## The problem

Kept records cannot be replaced once their hosts are gone, and they borrowed the room of a cache. A model-run review staged what followed.

- **One lost machine left a backfill 36 of 252 records, for good.** A full store gave up its copy of a file whose other copy was on the silent store.
- **A new relay's import took three quarters of the disk** before the window had grown, and a healthy host was 726 s late. The status counted that room as the window's.
- At the limit the log's next file waited. So backfills got 503, the events expired unkept, and the import that mends such a gap had no room either.

## The design

`plan.Division` gives the budget, and `model.KeptRoom` every verdict on it. Both are pure. `plan/yield.go`, the shedding of copies and the rule of each store's last quarter are gone.

**The default** is three quarters of what the stores hold with all copies, less the window at the live rate. No rate says what a new relay will carry, since its hosts are still being added. So the window is promised half of the stores at first, and that promise shrinks to nothing over one retention. A store that is away counts with its last size, so a failure changes no budget. A bucket has no size, and so no default limit.

**At the budget the files go on following the log.** They take every death, and no record. That ends the chain from a full disk to a gap. The state lists the accounts that were left out, and `lacking` counts them. Once an eighth is free the leader turns them into debts, as many at a time as the mean account's size allows, and the entries that pay any debt bring their records.

| Option for what is left out | Why it lost |
|---|---|
| Let the file wait, as before | It serves nothing, and ends in a gap |
| A mark for each record, as for those that the format cannot hold | A mark has the DID and the path, so the files would go on growing with every record |
| Make the files again from the window when room returns | An app that took the short copy and went live would never get the rest, and the window ends |
| A debt at once | Its entry would come with no room, and its `sync` would hide the rows that the account has |
| **A row for each account in the state** (chosen) | |

**An entry** opens with a `sync`, which ends the account's rows, so leaving out its records would destroy what was kept. Every opening now leaves those rows as spare ones until the entry has ended, and one that is cut short never ends. One that began with room may go on to twice the budget. Otherwise an account that takes over half of the budget could never be fetched again.

**A widening** is refused at once if the second copy cannot fit. What a new collection takes shows only as it is imported, so the import is taken back when its next file does not fit. The state remembers how far it came, and the next try needs a quarter more. **A first import** waits instead. It takes nothing from any backfill, and dropping it would only load the hosts again.

**Purges for room** end the downloads under way. That cost nothing while backfills got 503 anyway. Now each that frees under a 16th of the budget doubles the rest before the next, from a minute, and from an hour on they spare snapshots. In a model of a day with a delete each second, 7 purges end downloads.

**Digests** can double a small relay's files. They are made from the records, so beyond a 16th of the budget they only borrow room.

**Files that stay for a backup** lie beside the budget. Counted in it, they would let one routine purge after a backup put a half-full relay at its budget for a retention. They lower it only where the stores are short, and a purge or merge of such a file waits unless the records keep a quarter of their budget to grow in, and an erasure has room for a copy. Without that, five backups with a purge after each left 65 MB on a store of 80. Health says when those files hold something up. An erasure is never refused, so a backup before each of many can still fill the stores.

## Wrong guesses

- That the age of the oldest event says whether a window has grown. A quiet relay's window is often empty, and its budget would have fallen to a quarter each time.
- That a window which would not fit should leave the records nothing. Three nodes with 30 GB free and 300 commits a second had a budget of one byte while their disks were nearly empty, and `scenarios/faults/backfill.yaml` passed or failed by the size of the disk. The default is now at least a sixteenth of the stores.
- That the old import's files and the new one's are apart. They were merged, so taking an import back deleted old rows: 2 of 8 records were left. The seventh release removes the same files when an import begins again. No merge now spans an unfinished import's first seq.
- That a merge which fails holds up nothing. Its files were left out of the purge that would have made its room, and the purge never ended.
- That an entry finds the room for which it was called. A busy account filled the budget before the export came, and the entry then hid 100 records to add one. For 15 minutes after accounts have been called for, every entry counts as begun with room.
- That twice the budget is enough for an import after a loss. A model-run check found that it fetched all that the hosts have, so any relay at its budget answered 503 for good. It now passes over the unkept accounts, and only the stores limit it. The same check found that a refused widening could join that import, where nothing could take it back.

## What is left

- After a loss that nothing traces, the stores must hold the records twice. Until then backfills get 503, and health says why.
- The records give no room back. A window that later outgrows what they left delays hosts, and a `--max-disk` below what is stored stops the feed.
- A record that is updated at the budget, and an account that is resynced there, are missing from backfills until there is room. Both count in `lacking`.
- The accounts that were left out reach live apps behind a `sync`, at the pace of entries. No run had more than a few.
- Whether an entry began with room is in the keeper's memory. If the keeper changes in the middle of one that was cut, just as room returns, its spare rows can go before the account has been fetched again.

`finds/kept`'s `FullStore`, which is not among the listed cases, gave two answers that differed from the host in one run of five. They had as many records as the host, as when a whole commit is late. In a simulated copy the host was delayed for room in that way, and no answer was short without `lacking`. The real run's log was not kept, so that cause is inferred. The seventh release answers 503 at those moments.

## Replaced tests

| Was | Is | Why |
|---|---|---|
| `TestAFullStoreShedsOnlySpareCopiesOfKeptRecords` | `TestTheLossOfOneMachineCostsNoKeptFile` | Nothing is shed |
| `TestAStoresAbsenceBesideAFullOneCostsNeitherTheFeedNorAnImport` | `TestAFullStoreBesideAnAbsentOneKeepsItsCopies` | The feed went on only by shedding. It now waits, every copy stays, and every commit comes |
| `TestAGapIsMendedInTheRoomThatTheRecordsNeed`, an expected failure | `TestEventsThatExpireAboveTheBudgetLeaveNoGap`, `TestAWideningThatDoesNotFitIsRefusedAndTheOldRecordsAreServed`, `TestARelayAtItsBudgetServesBackfillsAgainAfterALoss` | Its staging makes no gap now |
| `TestKeptRecordsThatFillAStoreStopNoFeed`, an expected failure | The same name, and `TestAnImportLeavesANewRelayTheRoomOfItsWindow` | It set the limit below what was stored, for which `TestAStoreThatKeptRecordsFillWaitsForRoomOrAnOrder` demands a wait. The records now take over three quarters of the store |
| `TestEventsThatExpireOnFullStoresCostOnlyTheAccountsThatWroteThem` | `TestEventsThatExpireUnkeptCostOnlyTheAccountsThatWroteThem` | A bucket that refuses kept files now stalls the keeper. So it does in `TestAGapCostsNoAccountThatWritesOnlyAfterIt` and `TestAnExportIsCompletedFromFilesThatLagBehindTheFeed` |
| `TestKeptRecordsLeaveTheFeedItsRoom` allowed a 503 | It allows a short copy with `lacking` | |

`TestASecondImportGivesItsRoomToTheFeed` gets its gap from a lost file. `TestDeadRecordsLeaveForAnImport` and `TestBackfillsGoOnWhileTheRecordsMoveToANewBucket` give `--max-kept`, since their records take over a quarter of a new relay.
