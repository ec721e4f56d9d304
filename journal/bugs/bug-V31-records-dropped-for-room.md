# All kept records were dropped when the stores were short of room (V31)

**Found by** a model-run reading of the journal, which had it as a design.

**How it showed.** One account updated a large record until a store of 64 MB was three quarters full. The relay dropped every kept record, and those of a host that gave no export never came back.

**Cause.** Two places took the records for a cache: the leader dropped them before the feed stopped, and the state did when events expired before they were kept. A purge could not help, since it goes by the time of the newest file, and that stood still.

**Fix.**

- Nothing is dropped for room. A full store still sheds its spare copies. After that, hosts are delayed and the feed waits, as for a window that does not fit.
- Expired events are a gap, as given-up ones were: all is imported again, and the old rows stay for the accounts that have not written since. Paused rows keep their rev for that proof.
- While the log's next file waits for room, a purge spares no snapshot. It ends the downloads under way with `CursorTooOld`.

A first version no longer counted any kept bytes as free room. `TestAStoresAbsenceBesideAFullOneCostsNeitherTheFeedNorAnImport` then failed, since a host was delayed for copies that could be shed. Those still count as free.

**Elsewhere.** A lost file with too few seqs for its accounts' deaths also dropped everything, and is now a gap. The rows of an import that was begun again would have passed for older ones, and are now removed. Both were found by reading: `TestALostFileThatBeginsAnImportIsAGapThroughItsLastSeq` and `TestAnImportThatBeginsAgainLeavesNoRowsThatPassForFormerOnes`. The beginning of the import also forgot where such a gap ended, so rows that it may have deleted were carried.

**Test.** `TestStoresThatStayShortOfRoomKeepWhatHostsNoLongerGive` was the expected failure. `TestEventsThatExpireOnFullStoresCostOnlyTheAccountsThatWroteThem` and `TestAStoreThatKeptRecordsFillWaitsForRoomOrAnOrder` are new.

`TestKeptRecordsAreDroppedBeforeTheFeedStops` demanded the loss, and had been given a slow host (V69). `TestDeadRecordsLeaveBeforeTheFeedStops` has its workload and its 2 s for each commit, with no slow host, and demands a whole backfill with no second export.

**Cost.** Live records that outgrow the stores now delay hosts, and can stop the feed, until an operator adds room or keeps less. After a gap, backfills get 503 until there is room for both generations. An account that wrote in the gap, and whose host gives no export, still loses its rows.

**What its check found.**

- The purge for room asked for one death in 16 rows, so a few large dead records beside 4,000 small ones got none. Any death now does: `TestAnyDeathIsWorthAPurgeThatSparesNothing`.
- **An unproved silence:** only a row with its present rev proves that an account did not write in a gap. Its last commit leaves none if that was in a collection that is not kept, or was a delete before an earlier import. `TestAGapCostsNoSilentAccountWhoseLastCommitLeftNoRow` shows it. A rev's date is no proof, since a lagging host's old commits fall into the gap too.
- Stores that were away, or had yet to state their size, counted as short of room, so a restart of two nodes ended every download. Only a store's own figures count now: `TestStoresThatAreAwayEndNoDownload`.
- **Still open, and caused by the fix:** after a gap, records that take over three eighths of the stores leave no room for their import. Backfills get 503 until room is added. Before, the drop mended that, at the price of the loss. `TestAGapIsMendedInTheRoomThatTheRecordsNeed` shows it.

## Proving a silence

While records are kept, an account's row has the log time of its last head, and the silence that it broke during a gap's import. That costs about 13 bytes an account. `TestAGapCostsNoSilentAccountWhoseLastCommitLeftNoRow` was the expected failure. `TestAGapCostsNoAccountThatWritesOnlyAfterIt` and a property test of `model.Silence` are new.

That proves nothing for an account that wrote after a lost file, but before that was given up. Its older rows are now carried as [spare ones](bug-user-03-one-lost-block.md#spare-rows), and the state notes the account. Once its exports have failed twice, the rows are sent again if they make up its signed root. `TestTheRootProvesASilenceWhereAllIsKept` had 7 of 13 records without that. It costs one reading of the files for each such account, and until then backfills count it as lacking.

Still open: such an account, if it also has records that are not kept (`TestAGapCostsNoAccountThatWritesBeforeItIsFound`). What is left cannot decide that. Take two histories: in the lost file the account deleted a kept record, or wrote nothing. The files that remain are the same, the events have expired, and the time of its last head is the later write's. The roots differ, but a root says nothing without the records that were never kept. So whatever serves the record in the second history serves a deleted one in the first.

Only another copy of whose rows a file had could tell. The digest is one, and the window another, and this is the case in which both are gone too. A third, such as each commit's `since` in every collection, would move the case and not end it. The rows are no longer destroyed, so an export that lacks them is completed from them.

**A return within the gap,** found by a model-run check of the clients. An account's pause survived, and the entry of its return was in the lost file. Its rows were carried as paused ones, and its new debt was not one that a recall may pay: 0 of 5 records, though it had written nothing. The import now tells the state of each active, silent account with paused rows, whose debt then counts as a return's. `TestAReturnInALostFileCostsASilentAccountNothing` failed before.

Still open: a recall after a pause waits for the host to name its head, so at a host that answers nothing the rows stay hidden (`TestAReturnInALostFileCostsNothingAtAHostThatIsDown`). It was found too late for a fix. A recall by root would serve only accounts that have written since their import, and whose records are all kept. The rest need a recall that asks no host where the return had been paid.

## Room

Health and `cluster status` now say when a kept file waits for room. If full stores stop the feed during a second import, that gives up its files and begins again, since the former rows still stand: `TestASecondImportGivesItsRoomToTheFeed`. A first import does not, since it may have the only copy of a record.

No purge ran during an import, so one that needed the room of dead rows never ended. The same check found that, with 21.6 MB of dead rows beside a new collection of 29 MB. A purge for room now also runs while an import's file waits, up to the time at which that import began. `TestDeadRecordsLeaveForAnImport` got 503 for good before. The purge makes the import repeat its step, and the first try's files hold their room for a minute. With 70 large records in place of the test's 60, the account was then left to the log, and counted as lacking. Why its export broke off was not traced. An import that carries former rows still gets no purge.

Once the only copy and the window do not fit together, the relay must drop records, drop saved events, or wait. Only waiting loses nothing, so `TestKeptRecordsThatFillAStoreStopNoFeed` stays an expected failure. No admission rules that out, since traffic can rise and a limit can be lowered afterwards.

Three ways to serve backfills with no room for a second copy were weighed, and none was built:

| Way | Why not |
|---|---|
| Serve the former rows, with `lacking` | They have records that were deleted in the gap |
| Send the gap's writers again through the log, as for a lost file | After 72 hours those are most of the records, which would take the window's room and go to every live app |
| Renumber the rows file by file | A client's old cursor must be refused, so rows do need new seqs. But an import that begins again removes its files, which would then be the only copy |
