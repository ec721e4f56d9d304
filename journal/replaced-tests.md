# Tests that were replaced

A model that had not written the changes read every hunk of `git diff afaf386 570ddb1` that takes an assertion out of a test. It read them only, and did not plant bugs.

| Test | What changed | Finding |
|---|---|---|
| wal `TestEveryChangedByteThatWasSyncedIsFoundOrMended` | A changed byte may now give the whole log | As strict: it compares every entry, where it had counted them |
| bucket `checkPurge` | Both versions of a live object stay | The old expectation was L2 |
| archive `TestAnUploadIsReadBackWhole...` | Counts whole reads only | As strict about damage |
| kv `TestSyncThatFindsNoRoom...` | No exit on ENOSPC | The old expectation was K32. The exit is still tested, on EIO |
| plan `TestALaggingNodeIsDemoted...` | A node that lost the outside stays a store | The design changed: a store needs no outside |
| plan's tests of jumps | A slow clock adds no stride | The old expectation was the bug. The property test has three times the cases |
| state `TestParkingKeepsTheNewestCommits` | Removed | It asserted L12. Its bound is in `TestCommitsBeyondTheBoundAreReadAgain` |
| state `TestAChainThatBeginsBehindARefusedCommitGetsASync` | Another host's refusal counts less | Weaker for other hosts on purpose (H4), and the same for the account's own |
| blackbox `TestAnOlderStateKeeps...` | Unknown files must stay, until an erasure | The old expectation was L5 |
| policy's five tests of probes | Went with the probes | Their replacements test another design, so they cannot be compared one by one |

## Since 570ddb1

Models that had not written the changes read the hunks that change an assertion. Up to 3438fd8 all were as strict, and the checker has one new excuse: a `#sync` that is redacted before its ops are read. After it:

| Test | What changed | Finding |
|---|---|---|
| Those of a path that is named twice | The commit must come with its net op, where a `#sync` would do | Stricter (K25) |
| `TestAHostsLargeExportsHaveATotal` | Beyond the total it demands a wait, not a signed head | As strict (K47) |
| Those of the feed's word on a DID | An hour in place of a minute | The old period was K18. The minute before version 5 had lost its test, which is back |
| `awayForAnHour` | The return has a date | Undated returns had lost their rows. Six of seven are back. The seventh is reversed: with the host elsewhere it demanded that neither commit goes out, and now that both do |
| `mayDelete` in the lease's tests | Named an expired segment | An unexpired one was then tried too. The two cases are one now, since nothing is deleted without the lease |
| `TestOneOfFiveVotersLeavesNoParting` | Five voters leave a parting | Reversed on purpose (Q14), and as strict |
| `TestALeaderWhoseClockIsAYearFastDatesEventsByItsPeers` | Its directory sends no date | Weaker on purpose: peers no longer outvote a directory that agrees with the leader (D1) |
| `firstDate` in the tests of clocks | Retried a connection | It makes one try again |
| The simulated leader of `test/dst` | Ticks after the faults while a surplus copy is left | Slightly looser. The real one always ticks, and only a tick drops that copy |
| `TestAStoreThatIsRemovedInItsUploadBringsNothingBack` | Lost the removal during an erasure | It has both orders now |
| `TestAnAccountWithAGapCannotFillTheDisk` | Its host sends the missing commit at the end | The old expectation was wrong since K51. It now demands the exact chain, or a `#sync` at the gap. `TestParkedCommitsThatFillTheDiskAreReleasedWithoutTheirHost` demands the release for room without the host's help |

Two cases of the checks ask for something wrong. `Caveat8` forbids the `#identity` that a move is promised, and `flow-no-sync` wants a `#sync` that takes a rev back. Their first replacements were weaker: one ran only the state, and the other had no outage.
`TestAStrayCommitThatIsReadAfterTheMoveBackNeverGoesOut` and `TestConsumersHearThatAnOldHostWasRelayedInAnOutage` run the program, and demand the exact story.

## Since 846a978

Models that had not written the changes read the mends above, and the hunks up to 9061f2ea that change an assertion, a workload or a timing. Those that are not listed are as strict, or stricter.

| Test | What changed | Finding |
|---|---|---|
| `TestHostsLeaveANodeThatCannotReachTheStores` | Another cluster | It had lost a worker that is cut off from both others. That is back, as `TestHostsLeaveAWorkerThatIsCutOffFromTheOthers` |
| `TestAStoreFreesItselfWithWhatIsLeftOfItsWorkspace` | 50 records, not 100, and 6.7% of spare room, not 5% | A lighter workload, with the same assertions. The old form passed its one run, in 64 s of the 90 allowed, so it was not put back |
| `TestNothingIsUploadedWhileANodeHasACopyOfThePrefix` | Reads live while the bucket refuses requests | As strict: the whole replay is still checked at the end |
| `TestAProbeThatIsCut...`, `TestAHostThatReplaysNothing...` | Three commits are logged at once | As strict. One that reached the probe had rightly ended it, which failed 4 of 16 runs. The second test still sends a commit to an open probe |
| Two of the lease's tests on a full bucket, and `TestALowerRetentionIsRemembered...` | Removed | They demanded deletion without the lease, which lost events. `TestAHistoryThatCannotWriteTheLeaseDeletesNothing` allows none. A bucket that is too full for the lease now needs an operator |
| `TestHistoriesFindEachOtherOnABucketThatHasBecomeFull` | Renamed. Both report a fault, not a rival | Stricter about deletion: the original must stop too |
| `TestAMemberThatMissedAJump...` | Allows deletion while a member asks | Reversed on purpose (G38), and the same for a stranger. `TestMembersThatAreCutOffWaitWithoutStoppingExpiry` demands the new rule |
| The edge's test client | Joins fragments | As strict about the bytes. No test demands that a message comes in one frame, and none did |

Two new tests could have failed by a race, though no run showed it. `TestTheStateIsNotClosedUnderALookup...` gave its lookup 100 ms to begin, and now waits until the directory is asked; without its fix it fails 10 of 10 runs. `goBackToASnapshot` could stop the relay before the lease named its jump, and now waits for that. Only their author has read these two mends.

## Since 83d8e9e

A model-run review of the tests that are gone, outside accounts, repair, hosts' streams and the directory. In the last two rows it compared names and reasons, and elsewhere the code.

| Gone or changed | Verdict |
|---|---|
| The spare that starts late, in `TestAClusterOfTheFirstRelease...` | **Weaker. It is back,** for the next three releases too, and passes |
| `TestRestoreReusesNoSeqThoughTheClockIsBehindIt` | **Weaker:** its successor restored only from a backup. It now does so from a folder too |
| Rolling upgrades from the second to the fourth release | No longer offered, as the changelog says. Each is upgraded with all nodes stopped, under the same load |
| In the rolling upgrade, resyncs are awaited after it, and seqs may then step by 20 | Repairs wait for the upgrade, which the changelog says, and pieces take seqs. A jump is far larger |
| `TestALateWordDuringARollingUpgrade...`, `TestNoWordIsAwaitedOfAVoterThatIsDown` | They went with the fourth release's roll call |
| Three of `TestASnapshotOfAWholeFolder...` | One test, stricter for a bucket that is down. A later history that is over now needs an operator, on purpose |
| The open bugs K7 and K21 | K7 is demanded where `--join` has a new address. The rest are stated limits |
| `TestALeaderThatWaitsForTheTime...` | The same demand, in a simpler story, since every cold start now waits |
| `TestAWrongClockThatAllNodesShare...` lets the directory return | The accepted cost of that wait. The date is checked as before |
| Two of expired ops, `TestEachOpHasItsOwnMicrosecond`, `TestAStoreOfAFewMegabytes...` | Stricter: two open bugs are now demands |
| Three of late uploads, `TestAnErasureThatACopyHeldUp...` | As strict about the bytes, and stricter about saying "erased" |
| Unit tests of clocks, jumps and runs | The mechanisms are gone. Their faults have tests in `sequencer/clock`, `incarnation` and `test/regress/leader` |
| Unit tests of the lease, levels, stamps, rivals, uploads and unknown files | Likewise: see [the list](histories-and-erasure.md#tests) |

## Since efbaeca1

A model-run review of the 14 tests that are gone, and of the hunks up to 12f5cd41 that change an assertion, a limit or a workload. Those that are not listed are as strict, or stricter.

| Gone or changed | Verdict |
|---|---|
| `TestALeaderNamesTheMembersThatDoNotAnswer`, and those of Q55, G14 and G16 | **Weaker:** the successors are handed the leader's verdict, and nothing showed on whole nodes that it arises. `TestASpareTakesTheSeatOfAVoterWhosePortIsClosed` now does. Spares that answer probes but not Raft are no longer tried in turn. A voter behind a link that passes only small writes keeps its seat, as it did before |
| Q57's test | Two halves, in `liveness` and `successor`, with the same demands. No test joins them |
| `TestASnapshotThatTheLogOutranIsNotSentWithoutEnd` | **It had no successor. It is back** as `TestALogThatOutgrowsItsMemoryOutrunsNoSnapshot`, where even the first transfer must succeed |
| `TestAFloodDoesNotUseUpACrowdsSlack`, `TestFanOutCountsWhatConsumersTake` | Reversed on purpose: they demanded the fixed budget that [the governor](governor.md) replaces. Other hosts' delay under a flood has its old limit. Nothing demands spare capacity during a flood any more |
| `TestConsumersThatAreLateByThemselvesCutNoUnusedBudget` | **Weaker,** for the same reason. The rate may fall while consumers are late, and must then come back to within a fifth |
| `TestAnAccountIsCheckedIfItsEventsCannotBeReadAgain` | One row waits a minute longer, and now forbids giving up early. The old expectation lost commits (R128). The account's later events wait that minute |
| `scenarios/refetch-crowd.yaml`, with its gap at 70 s | The same limits, and the same 80 s of load after the gap. Growth now counts from a higher base, since the old base failed two runs with no large entry. **It has never been run whole, so it proves nothing yet** |
| `TestTheLeadersZoneSlowsByAsMuchAsAnElectionWaits` | Stricter: its delay is in three tests with a limit of 2 s, where it had 4 |
| `TestAReplayOfWhatWasLiveIsOnlyCopied` | Weaker on purpose: a first replay compresses again. It must still read no store and render no record |
| W1's random crowd | **Weaker:** it no longer began with deflated blocks in the files, for a replay's to overlap. One replay now puts them there, and the old wait is back |
| Two of the skipper, three of the cache of accounts | The mechanisms are gone. `edge/narrow` and `accounts/table` have their successors, which were compared by name only |
| `lossWouldBeMissed` in `test/dst/accounts` | Slightly fewer faults: with sweeps off, no stream is lost while the reader's own cursor is below 2 |
| The simulator's strangers | Their ports open before the load, whose generator that had stalled. They ask to be crawled as before |
| `TestLoad/overload` | The same two limits in the other order, so that the planted bug trips the one that is meant for it |
| `TestBatchesAdaptToLoad`, `TestADrainWaitsForThoseWhoSlipOnAnyEdge` | As exact, for the new timings |

## Since 9c14d0a9

A model-run review of the changes to the scenarios, the simulator, `test/regress` and `test/dst`. No limit and no promise has changed.

| Changed | Verdict |
|---|---|
| A fifth of the busy relay's troubles for each seed | **Weaker:** CI has one seed, so twelve of fourteen never ran. **All are back,** in four tests that run side by side |
| `old_disk` links extents that are over a minute old | **Weaker in one case:** an erasure now writes into a file, and so would reach the old disk too. No scenario has both. One that does must copy |
| The accounts' oracle counts a commit as read only by its own host's claim | It now matches how deliveries are counted. Over 30 seeds it audits one commit fewer of 10,930, which was excused |
| The crowds of `return` and `replays` in their own processes | The same counts and limits. Their times cannot be compared with earlier ones, which included the simulator's own delay |
| The proxies' search for a caller | As strict. A failed search would leave a way out uncut, which `TestPartitionsCutOnlyTheirOwnDirections` would show |
| A run that ends early | Stricter: faults under way now finish. A full disk still fails the run |
| A trimmed store's smaller second record | Stricter: it is still refused at first, and the store must then stay open |
| The late erasure waits for segments | As strict for those. An extent is rightly kept, and `TestAnErasureLeavesTheOtherEventsOfAnUnknownBatch` searches its bytes |
| The reads of a replay of an unseen collection | **Weaker:** it allowed 61 beyond the carriers, where the old bound allowed 52. That one was wrong, as it fell with the carriers (106 to 97) while the other reads stayed (51, now 49). **It allows 52 again** |

## Up to 198720ae

A model-run review of the changes that had had no second reader, or only a glance.

| Changed | Verdict |
|---|---|
| `scenarios/paths/*` with `--plc-unlimited` | **Weaker, and undone.** The flag was allowed for `bench` and for limits under 2 s. These have 2 s, and it hid that one host drained at 13,000/s with the defaults |
| `scenarios/fence.yaml` with that flag | Outside that allowance too, but it stays: it times a round trip of 20 or 100 ms, which polls that are 0.8 s apart would hide. Every other scenario of the fifth release that got the flag is `bench`, or has a limit under 2 s |
| The lanes' special points | The rebuilt inputs do meet equal and opposite points: the test demands `Undecided`, which nothing else gets. **Weaker in one way:** they met them in the last two additions, so nothing showed that the mark survives the doublings that now follow the others. **Two more cases meet them at the generator's first addition,** and pass |
| `apart: true` in `scenarios/crowds/*` | As strict: the same counts and limits, and the same checker judges every record. Each group's process has a share of the cores, so a crowd may connect at another speed than before |
| The strangers' ports | As strict: as many ask to be crawled at once, from the same moment, and a group that never reaches the relay still fails the run |

## Since 198720ae

The same review read every hunk that takes a line out of a test. Those that are not listed follow a new signature, or share a helper.

| Changed | Verdict |
|---|---|
| `TestAnAbsenceBeginsWithTheFirstOfSeveralMovesThatAreReadAtOnce` | Stricter: it is one of five rows of its successor |
| `TestTheSeedsThatStillFail` | The three seeds must now pass. So must the fourth, which `TestTheSeedThatStillFails` had. The oracle's other changes are below |
| `TestDeathsBeyondMemoryRefusePlansUntilAPurge` | Reversed on purpose, as `TestDeathsBeyondMemoryStopNoBackfill`. That compares the whole backfill with the hosts, still demands a refused plan when the disk is full, and keeps the purge. As strict |
| The bound on the window in the model of intake | Larger under paced polls, by the memory that is set aside for them. Otherwise as strict |
| `scenarios/long-laggards.yaml` with `--plc-unlimited` | **Weaker, and undone:** its limit is 2 s. It was not run again |
| `machines/target-backlog`, with each whole feed in three shards | **Weaker:** the same bytes, but no one connection must carry a whole feed. Its figure holds for sharded consumers only |

## The world of the accounts' oracle

A second model-run review read all that changed in `test/dst/accounts` since 198720ae. **It judges as strictly as before:** no check, excuse, fault or limit changed, and each sabotage is still caught. Its world is kinder in two ways.

| Changed | Verdict |
|---|---|
| A page of moves passes on its first host | As strict. `fold` gives what the follower's `follow` gives, and the oracle's own knowledge of strays does not come from it |
| It has an audit log | **Kinder than the product.** It answers at once, also while the directory is down. The real one is read after a dispute, ten a second, and never for a `did:web`. Without it seed 7012135 fails again, so the seeds show AC3 mended only where the log comes in time. `docs/promises.md` names that limit |
| No two commits share a rev | As strict, and **a little narrower.** `sign` always claimed it, and the consumer finds the commit of a relay's `#sync` by its rev. A `#sync` of a rev that nobody signed now fails at once. But no seed has a host that signs two trees under one rev, which had happened only by accident |

## A narrow link that outlasted its mending

`TestThreeBusyNodes` failed at 1165d25c: a node was still demoted for slow links 90 s after they were mended. The first guess, the day's changes to demotion, was wrong, since the links were still slow.
The simulated kernel fixed a packet's arrival when it was sent, and a connection holds 2 MiB, which take 105 s at 20 kB/s. In three repeats, which all failed, the last packets were due 104 s after the mending.
A run at 198720ae had such a backlog too, and passed. Only the connections that carry probes count, so presumably others had filled; that was not traced.

A link's speed now holds a packet only while the link is narrow, as `Link` always said. Arrivals during the fault are as before, and so are the test's limits, faults and seed.
`TestANarrowLinkIsSlowUntilItIsMendedAndNoLonger` checks both halves with no relay, and failed before.
The model-run review found it as strict: while a link stays narrow, the old and the new rule give each packet the same arrival.

## Kept records that give way

`TestKeptRecordsAreDroppedBeforeTheFeedStops` failed CI twice, for two reasons.

1. At 1165d25c the feed stood for 2 s: up to one until the leader's next tick, and one until the store had deleted. That was the relay's fault. The leader now looks every 25 ms. So a short absence of one store, while another is full, more surely costs an import.
2. At 016d396a the second import had then ended before the test asked for its refusal, and the backfill was whole. The test's host now takes 5 s over an export. It demands the same refusal, and now also a true copy afterwards. 24 runs passed.

A model-run review found its demands stricter: each commit still has 2 s, the disk fills by the same writes after the first import, and nothing promises a refusal once the backfill is whole.
It covers a little less: the second import's one export now comes seconds after the drop, and so never while the store is still deleting.

## Restored accounts, tied returns and filed forms

A model-run review read every hunk that takes a line out of a test from 7e2488e7 to f11f727b.

| Changed | Verdict |
|---|---|
| `TestARestoredAccountIsCheckedAtAHostThatWasNeverRead` | As strict. It still demands an exact sequence, now without an "active" that no host had shown |
| `TestCommitsFromAfterAReturnOutlastAnOutageAndADeactivation` writes 1 ms later | As strict together with its new twin, which has the old history. There the valid commits wait for a reactivation, and the strays never go out |
| P3's "or in that millisecond" | A true limit: [two histories](the-tied-millisecond.md#the-two-histories-that-are-left) give the same bytes, and the relay makes the safe error |
| The oracle's `leftUnknown` | It excuses fewer histories than `leftUnseen`. **But it asks the relay's own state,** so a bug that forgot a lookup would excuse itself |
| The oracle's `fold` | As strict. It shares `Stay.Leave` with the follower, and the oracle's knowledge of strays does not come from it |
| The simulated sweep looks up unknown accounts | As strict. It follows the product's `policy.Compare`, and no check changed |
| `TestTheWholeFeedsNewestCursorOutlastsASilentWindow` | Stricter: the open bug must pass, and two cursors that lack one event must be refused. It no longer resumes after a plain commit |
| `TestOfTheLiveFeedOnlyPlainRecordsAreKept` | Reversed on purpose. `TestAReplayOfWhatWasLiveIsOnlyCopied` demands of the first replay what was demanded of the second |
| Two tests of the judge leave a slow disk its edge | Changed on purpose, and as exact |
| `TestOnlyAFormerHostsRefusedCommitCanCauseASync` | As strict. It waits on the reply, not on private fields |

A second model-run review checked that list, and read what it left out.

| Changed | Verdict |
|---|---|
| The oracle's `leftUnknown` | Gone with AC5's fix, and its excuse with it. Stricter |
| `TestOfTheLiveFeedOnlyPlainRecordsAreKept` and `TestASecondReplayIsOnlyCopied` | Their successors no longer showed that a compressed form is made from filed records, with no read of a store. `TestAFormThatWasNotLiveIsMadeOnceFromTheFiledRecords` does again |
| Parking (1ac8ee6c) | It replaced no test. But the couriers' random test served only sleeping seats, while in the product they serve only parked ones. Three in four now park |
| `TestKeptRecordsAreMergedPurgedAndErasedInTheBucket` waits for true backfills before its 80 s begin | Looser in time: by 0.6 to 21 s in six seeds, and by 90 s at most. No promise names that time, and all other demands stand. Without the wait it passed seeds 1 to 30, so the failure behind it was not seen again |
| `TestAnAccountIsCheckedAtAHostThatIsAdmittedAfterItWasTurnedAway` | Stricter: the open bug must pass, with exactly one check |

## A full bucket at a restart

| Changed | Verdict |
|---|---|
| `TestABucketThatIsFullAtARestartGetsRoomBack` | Stricter: the deletion that was an open bug must come. It no longer awaits the warning, which its new twin does. That also forbids a deletion before the former retention has passed |

The same reading found no way in which a deletion without the lease reaches a kept file, whose name lies behind every expired seq, or an event that a restored state or a raised retention still keeps. Those three were read, and not staged.

A third model-run review read the tests that changed with AC5 and AC6.

| Changed | Verdict |
|---|---|
| `TestALookupCorrectsAStaleIdentityThatTheAuditLogHasLeftBehind` begins with a stale log too | As strict. A first lookup now reads the log, so only that stores the stale identity. The correction is still demanded beside a fresh log |
| `TestAReturnIsSeenThoughTheAccountWasNeverLookedUp` is given the past | The old history ends in the state alone, which cannot know it. `TestAFirstLookupShowsAReturn` and a test on a whole node cover the lookup, so together they are stricter |
| `TestAFloodOfLeadsIsBoundedAndDelaysNoOtherSender` lost its bound and its expiry | As strict on turns and pace. Leads now go with their rows, which its successor demands, and `TestWhatAHostSetsAsideIsBoundedAndExpires` bounds those. **The bound on all senders is looser:** it was 16,384 and 4 a sender, and is 65,536 a reader and 8 a sender. The pace of calls is the same |
| `TestALeadOutlastsALongOutageOfTheNamedHost` | Stricter: 72 hours in place of two, and an answer must end the lead |

## The oracle's excuse for a stray

That review's author [replaced](told-and-seen.md) a tolerance of 10 ms by `passesByDate` (1c0f670f, ff154c8a). A model-run review that had written none of it held that against P3.
Going by the rev's own date is right. But the check excused more than P3 in three ways:

| It excused | Verdict |
|---|---|
| Any stray of a host whose clock is off, even one that is dated within its absence, as the old check did | Too wide, since the date refuses that one. Removed |
| A stray whose successor was made in a later absence, though every clock was right | Too wide, and new. A successor's date is now held against its own absence |
| A misdated stray even where its host's head shows what it is, as the old check did | Too wide, and **left**: the oracle does not know which heads the relay was given. Only staged tests, such as `TestAFastClockHidesNoStrayCommit`, demand that refusal |

The first two hid nothing that was found. The tightened check passes seeds 16,060,001 to 16,080,000 and excuses 359 strays there, as before. With moves undated on purpose, both checks fail 162 of 2,000 seeds.
Another reader found that it drops one excuse, and holds a successor to its own absence, as said.

## Patches, listings and kept blocks

A model-run review that had written none of it read 2693b470, f6152a45, 9591d517, e9e27b9c, d7ffcf3e and the kept records' changes beside them.

| Changed | Verdict |
|---|---|
| `TestAnErasureWaitsForBytesThatWereNeverClaimed` and `TestAnErasureIsRevocableUntilEveryDoubtfulUploadIsPlugged` also send an erasing request | As strict. The product now waits for one more thing, which a new test demands |
| `TestAPatchGoesStraightIntoTheBucket` lost its sweep (e1fbf605) | Weaker on whole nodes. The rule is demanded of the state, in `TestADraftsObjectIsGarbageOnlyOnceTheDraftIsGivenUp` |
| The tests of `List` and `Purge` | As strict, with splits added. `checkPlug` is stricter, since an empty listing passed it |
| `TestAListingInRangesIsWholeWhereverAServerBegins` counts requests in its first case | The same demands. Its cases ran in any order, so on busy cores it counted a request that another had given up. The reviewer changed this one, and another reader found each demand unchanged |
| `TestSocketsLeaveTheNodeItsOwnFiles` | Stricter: it counts the bucket's further connections. It does not cover `WithoutHosts` |
| `TestBlocksHaveEachWantedRowOnce` cuts some seeds as archived | The same demand. The earlier way of cutting gets fewer of its seeds |
| `TestAnAccountThatOnceOutwroteItsExportGetsItsRecordsThoughItWritesOn` | Unchanged, with a twin |

It added `TestAFaultInAPatchsUploadLosesNothingAndBringsNothingBack`: six faults, each before and after the bucket has the object. That found nothing in four seeds.
A patch is sent from memory that is unmapped at once. In 300 uploads that were answered early or cut short, nothing read it afterwards, since the SDK closes the body under a lock.
No crash was staged for the files that are freed in steps. By reading, a second name or an open reader prevents the cut, and a parcel's files are checked by size.

## Slow survivors, the collector and the beat

A model-run review that had written none of it read 0cc96766, 679b7998, c6d20b59, 8a85ffab, aa16ea9f, 33f42e47, 08f26bcb and d1c3f143, and the tests of 3eff8edf and 2a0da1a5.

| Changed | Verdict |
|---|---|
| `TestACrowdDoesNotExcuseASurvivorThatFallsFarBehind` got a narrower link and another victim (3eff8edf) | Weaker: it dropped a case that failed. That is [back](slow-survivors.md), as the open bug C3 |
| `TestFeedsThatLoadHoldsBackMoveLittleOrNothing` demands demotions that it forbade, and a drain excuses 2.5 s, not 3 (679b7998) | A changed rule, which P4 supports. It names exactly who goes, and still forbids any demotion in the first 2.6 s or where most are late. Its load does not follow the consumers, so the review [staged that](slow-survivors.md#a-second-reading) |
| `TestAFarEdgesConsumersHoldNothingBack`, `TestConsumersThatStayLateStopBacklogsOnlyForAWhile` (8a85ffab) | The same demands, of a function that was split |
| The tempo's test has three more steps (d1c3f143) | Stricter |
| `TestEveryConnectedHostHasItsTurn` wants four turns, not five (2a0da1a5) | Stricter |

c6d20b59 let one kind of cut-off edge keep its consumers for 11 s, which is fixed. The rest is by reading:

- A doubted zone changes only where an extent begins. A record is confirmed by the same count of synced stores and zones, which is P1's.
- The collector's spacing leaves the limit on the heap in force, so `--memory` holds as before. The 1.75 GiB are only an aim: the percentage is up to a second old, and applies to stacks too.
- On up to three cores, one rejoining consumer beside replays can take the spare core. Live work still never waits.

`TestHostsMoveWithinOneSlowCommitOfTheVerdict` failed one run in about twenty, and was right. The moves were proposed 25 ms after their verdict, so a sync of 400 ms that began between them left them to the next.
They are now proposed at once, and the unchanged test passed 90 seeds of 90. They are still two entries, which a sync can part.

## A secret that the compressor hid

CI failed at 8645beba: `TestABucketThatIsTooFullForTheLeaseSaysSoUntilItTakesIt` did not find its random bytes in a bucket that had to hold them. It then passed 40 runs.
The bytes were the first of a record, after a header that all records share. When two records began with the same byte, zstd's match took that byte too. With that byte fixed, the test failed three runs of three, and passed three with bytes from the middle.
Both makers of such secrets now take the middle. That is stricter: a check that the bytes were gone could pass in the same way.

A model-run review that had written none of it found it as strict. The secret is still 32 random bytes of the same record, and no check has changed. In the shortest record, of 40 bytes, a match would have to run on for five.
`TestAnErasureLeavesTheOtherEventsOfAnUnknownBatch` still takes the first bytes. Its 20 records have one secret, so the first of them holds it whole.

## A late edge in the flow's test bed

The bed now adds a fixed `noise` too, for `TestOneLateEdgeDoesNotLetASlowQuorumBoundTheRate`. The same review found no test weakened: the one that sets `noisy` makes the same draws, and with no noise the lines that are now skipped changed nothing for it.
The new test alone fails if the slack heeds every edge, and `TestAQuorumThatBecomesSlowAddsOnlyItsOwnDelay` fails if the slack never ends.

## The spare edge

The same review staged what the standby overlooked. It changed no test, and each that it added fails without its code.

| Staged | What happened | Now |
|---|---|---|
| A pause of 15 s, on links with room for the feed | The edge fetched all that it had missed, for nobody, filled its links, and was demoted in 4 seeds of 5 | It begins again at the head: 20 seeds of 20 |
| A spare edge that lags | It reported that as its consumers' slip, which a drain heeds | An edge that serves nobody reports no lag, as before the standby |
| One that lags and is still healthy | It kept its place, and would have until it was 30 s behind | It begins again after 5 s at over 1 s behind |
| A stop just before the standby joins the feed | The feed began again after its close | The stop waits for the standby |
| Redaction, a jump, a cut, a cluster at rest, a drain, a far edge, a first consumer of a shard or of records | Nothing was wrong | |

**Open: the standby takes the whole feed, whatever the crowd reads.** Of five edges, four served an eighth of the feed. At 100 consumers the fifth made its parent fetch all of it, and the stores sent 2.5 times the bytes.
An ingest node with an unused edge, whose links could not carry the feed, was sound with two consumers in the cluster. With a crowd on another edge it was demoted for the whole minute.
The leader would have to tell how many consumers are on edges that take the whole feed.

## Eased tests that were tried as they had been (V63, V69)

| Test | Outcome |
|---|---|
| `TestAPatchGoesStraightIntoTheBucketAndNoSweepTakesIt` | Its sweep is back, and passed two seeds |
| `TestKeptRecordsAreMergedPurgedAndErasedInTheBucket` | Without its wait, seed 5 of six failed: a resync ended 17 s into the 80 s, and a new file stays on the stores for a minute by design. That form counts from before the last row exists, so the wait stays |
| `refetch-crowd` | Its gap is at 40 s again. It was not run |

## Kept records that no longer give way

| Changed | How |
|---|---|
| `TestKeptRecordsAreDroppedBeforeTheFeedStops` | It demanded a loss. `TestDeadRecordsLeaveBeforeTheFeedStops` has the same writes and the same 2 s for each, without the slow host |
| `TestKeptRecordsAreDroppedForFullStoresAndNeverForSilentOnes` | `TestAFullStoreShedsOnlySpareCopiesOfKeptRecords` has its cases, without the drop |
| `TestARestoreFromBeforeANewImportKeepsWhatHostsNoLongerGive` | As an expected failure it ran no `cluster skip-lost`. It now does, and demands every record |
| `TestAMissingFileWaitsForThePausedAccountsThatItHas` | It asked for bad health. It now demands a 503 and the line in `cluster status`, and the records once the file is back |
| `TestAPurgeDuringAPauseKeepsWhatTheHostNoLongerGives` | It pauses twice, and demands that each purge ran, that no copy piles up, and that a deletion frees the rows |

## Exports that lack records

`TestAnExportThatLacksRecordsTakesNoneAway` demanded that a moved record be missing, though the relay had it. It now demands that one, and lacks another from a collection that is not kept.

`TestNoRedactedRecordIsTakenFromALostHistory` passed without its fix. It now holds up the erasure, and fails without it.

## Commits from before a departure

| Changed | How |
|---|---|
| The oracle's excuse `datedAway` | Gone, with the rule that needed it |
| Its excuse `unnamed`, for a commit in flight that the other host's event passes | It needs a break again, so it covers a part of what `unplaced` did. With no such excuse about one seed in 27 fails: revs do not go back, so a return cannot bring that commit out |
| `TestACommitFromBeforeADepartureOutlastsABreak` | Its very steps are two rows of `TestAValidCommitGoesOutThoughNoHeadLeadsBackToIt`. With a trace it must pass. With none it is expected to fail, as it was |

## Restores that wait for every store

| Changed | How |
|---|---|
| `TestARemovedStoreHandsOverTheFilesThatANewerBackupNeeds`, `TestARedactionThatALateStoreBringsErasesOnlyWhatItHadErased`, `TestAnErasureAfterARestoreReachesAStoreThatReturnsLate`, `TestStatusNamesAStoreThatHasYetToReturnThoughAllCanBeRead` | Each restores without one store, and so demanded [that bug](bugs/bug-rulings-that-a-restore-misses.md). Each now demands the wait, and skips it. The rest is as it was |
| `TestARestoreUndoesNoRulingThatOnlyAStoppedStoreHas` | It starts both stopped stores, where it started one |
| `TestRestoreFindsCopiesThatHadMovedSince` | It lets one store hear of the last removal before it destroys the voter. It still skips nothing |

## A pardon that waits for its host

`TestARestoreRepeatsNoTakedownThatWasLifted` once demanded that the pardon be announced while the host was banned. That was wrong. The deleted account of `TestAReplayedPardonIsToldOnlyOnceTheHostHasAnswered` leaves the same backup and the same rulings, and must not be called active, so no program can meet both.

Its first replacement asked only that no `#account` went out. It now demands that the account's feed is exactly the saved one, that no takedown is listed, and that the API says `desynchronized`. A second form keeps the host banned, and demands the announcement after `accounts restore`.

## Spare rows and stand-ins

`TestAPurgeBeforeTheExportCostsNoRecordThatTheTreeStillNames` was an expected failure that kept all. It now demands the record in four stagings, which begin with a list. In `loseAnothersCommit` the account's commit has two likes where it had one, so that the lost file is still the only one with one row where likes are kept.

`TestARestoreKeepsTheRecordsOfFilesThatWereWrittenAgainSinceTheBackup` demanded that nothing be fetched again after an erasure. That shortcut [lost records](bugs/bug-ops-01-restore-after-a-rewrite.md), and is gone with its assertion. The test still demands every record in all four forms.

## Resets behind a hole

Three tests were replaced with the rule that only a host which has replayed is hung up on. A model-run check read them.

| Change | Verdict |
|---|---|
| The test of a reset over one busy subscription erases one event, not two | Weaker in its staging. The code no longer looks at the hole |
| The same at a host that has not replayed is expected to fail again | Weaker, and listed as t-core/10 |
| `TestAGapEndsNoSubscriptionOfAHostThatReplaysNothing` demands exactly two dials | Stricter. It had lost its watch of 150 s, which is back |

## The window, shedding and overloaded readers

A model that had not written the changes compared each test that went with them to its successor.

| Test | Finding |
|---|---|
| The second half of `TestAQuorumThatBecomesSlow...` | It had none. It read a field, and the rule behind that spared the consumers nothing: their queue was 6.5 s after 15 s with it, and without. `TestTheSlackForASlowQuorum...` demands what it stood for |
| `TestAHostThatOverloadsItsReaderByItself...` | It had none, though a reader that throttles still gives up hosts. It is back, and fails if a move may swap two readers' ranks |
| `TestAnOverloadedReaderGivesUp...`, `TestOnlyAReaderThatStaysFarSlower...` | The verdict is gone. A stall and a slowness of all are in `TestNoHealthyNodeIsDemoted` and `budget_test.go`, and orphans in `TestALostNodesHostsPassOver...`. A reader that only throttles is given orphans, as it was |
| `TestTheRoomForAPoll...` | `TestPacedPollsDelayNoEvent...` and `TestAnOutageOfPacedPolls...` have its two halves |
| `TestAFloodFromAHostWithManyAccounts...`, `TestABacklogDoesNotSlip...`, `TestABusyDirectory...` | Renamed, with the same limits |
| `TestTheBudgetsFill...` | Weaker in one case: after a fall in capacity a backlog's queue may be 400 ms, for 300 |
| `TestALateHostRegainsGround...` | Weaker: the late edge now stops counting after 10 or 12 s. At a lag of 4 s that is the whole run, as before. At 9 s the host may wait for that |

## The admission, and limits on strangers

A model that had not written the changes was asked to compare these with their successors.

| Test | Finding |
|---|---|
| `TestAHostsSmallExportsWaitBeyondTheirTotal`, its open half (K47); `TestManyAddressesWithSlowLongRequests...` (feeds/04) | As strict |
| `TestBytesThatNobodyWantsEarnAFloodNoRate` (V37) | Its successor covers only strangers, so it is back |
| `TestLongEntriesOfManyHosts...` (V34); `TestDefaultLimitsSparePrivateAddresses`, now in `cluster/access`; `TestOneAddressLeavesOthersTheirSlots` | Rewritten for the new calls, and as strict. A private address was tried with only 500 connections, and has its 2,000 again |
| `TestSheddingNeedsALastingDelay...` | The rule has changed on purpose: the notice goes by the delay. Every other case is still there |

## Shares, spares and partial feeds

A model-run check, which had written none of these changes, compared each test with its earlier form.

| Test | Finding |
|---|---|
| `TestAnEdgeThatHasJustStarted...` | It was expected to fail, and now demands the same 700 ms. Its staging is easier: the consumer has missed the 3 s before the edge was ready, where it had also missed the restart. The edge may take 12 s to be ready. A cursor from before the restart is no longer timed |
| `TestAnEdgeThatIsStuckWhileAPeer...` | As strict, with the same limit. Its peers now relay nothing, since a partial feed may turn to them. `TestAnEdgeWithoutProofsThatCannotReadTheStores...` demands that it does |
| `TestASpareEdgeNarrows...` | Stricter in that the feed must first be whole. Weaker in that it reads what the feed asks for, and not the block that came, in a tree of three edges for five. `TestAnEdgeReadsOnlyTheProofs...` counts the bytes, but of no spare |
| `TestReliefNeedsALinkWithRoom` | The rule has changed on purpose: the first bar is 1 s, where it was a minute. It now also demands under 5 s of plain messages in ten minutes on a thin link, which the bar of a minute stood for |
| `TestTheLeaderOfManyReadsLittleTraffic` | As strict. It names the leader in the field that the planner now reads |
| `TestAnEdgeThatIsLateOnlyForItsConsumers...` | Stricter: the same staging, and no longer expected to fail |
| `TestTwoSlowReadersCostNoPrompt...` | Stricter: the same staging must now pass. The open bug has a new test, whose slow readers dial again. Neither checks that the narrow consumers could connect, but the open one would flip if they could not |
| `TestTriesOfMoreWorkBecomeRare` | Weaker: 36 falls in an hour, for 24. Its seeds have 18 to 25, and one is over the old bound |
| `TestMovesStayWithinABudget...` | Weaker: all the work may move once in a minute, for half of it. Its seeds move 0.22 to 0.74, and five of twelve are over the old bound. That is the cost of giving a share back early |
