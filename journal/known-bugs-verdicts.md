# Verdicts on the known bugs of afaf386

A model-compiled list had 128 entries, and models gave these verdicts. "No fix is possible" rests on the argument beside it. A named test of a case that stays is expected to fail.

| Entry | Verdict |
|---|---|
| K1 | No fix is possible: an event on n disks is lost with those n, and the promise is for the loss of one. With three stores the third copy follows within moments. To copy sooner than `--repair-after` only shortens the time, and is a setting |
| K2 | No fix is possible for the loss: the bucket has the only copy, so a scrub could only report it. That it stopped consumers is fixed (S8), `TestAConsumerIsLedPastARottenObject`. B2 and Google were still met only as fakes |
| K3 | Fixed while the original runs and reaches the bucket (K3, Q31, G32), `TestACopyOfAFolderDeletesNothingOfAnIdleOriginals`, `TestAHistoryThatCannotWriteTheLeaseDeletesNothing`. For the rest no fix is possible: a copy beside a stopped original is exactly a relay that has been moved, which must expire and erase; `TestACopyOfAFolderDeletesNothingOfAStoppedOriginals` is expected to fail |
| K4 | No fix is possible: a backup cannot hold what came later, and one voter's disk cannot tell which entries of its tail the lost voters committed. The later files are kept, so a newer state can still be restored (L5), `TestARestoreFromTheWrongBackupCanBeUndone` |
| K5 | Fixed (L12), `TestParkedCommitsThatNoStoreHasAreReadAgain` |
| K6 | Fixed (L12), `TestAJumpDropsNoParkedCommitBeforeTheStoresHaveAnswered` |
| K7 | Former voters with old disks: fixed where a present voter answers within half a second (K7), `TestFormerVotersThatAnswerFirstDoNotEndRecovery`; open where none does, since that looks just like a power cut, `TestFormerVotersThatReachNoPresentOneElectNobody`. Most voters on old disks: no fix is possible, since the entries exist nowhere; the seq jumps (W2) |
| K8 | Fixed (L9), `TestAGarbledBlockIsNeverTakenForATornEnd` |
| K9 | Fixed (L9), `TestTheRecordsBehindABadOneAreMovedToo` |
| K10 | Fixed (L9), `TestASurplusCopyStaysUntilTheOthersAreReadAndSound` |
| K11 | Fixed while the host still has the commit (L12), `TestCommitsBeyondTheBoundAreReadAgain`. Otherwise no fix is possible: a host can send without end for an inactive account, so what is parked needs a bound; a `#sync` tells of the break (`TestAParkedCommitOutlastsItsHostsWindow`) |
| K12 | Open: reading a limited host ahead needs room without bound and lost 299 of 301 commits at a restart, and letting old events pass the limit let 183 through where 60 are allowed ([K12](bugs/bug-K12-throttled-host.md)). A `#sync` tells of the break; `TestAThrottledHostDoesNotOverrunItsWindow` |
| K13 | Fixed (L12), `TestAnOldDoubtIsShortUnderANewReader` |
| K14 | No fix is possible: what was on only one disk, or on disks that drop what they have synced, exists nowhere else. Three nodes are the remedy |
| K15 | Fixed (W6, D1), `TestALoneNodeWithAWrongClockGoesByTheDirectorys`, `TestAWrongClockThatAllNodesShareDatesNothing`. A jump while nothing outside answers is open (N92): only waiting could check that clock, and no history would be served meanwhile; `TestABackupFromBeforeAJumpByAWrongClockJumpsHigher` |
| K16 | Fixed (W6), `TestALoneNodeWithAWrongClockGoesByTheDirectorys` |
| K17 | Fixed with `--plc-unlimited` (W7), `TestStalledStreamHidesNothing`. Open within the public directory's rate limit: polls alone were built, broke P4 with no fault, and were undone; the same test |
| K18 | Fixed for a cache up to an hour stale, and for a clock that is ahead (K18), `TestCachedLookupDoesNotHideAnUnknownAccountsMove`, `TestAClockThatIsAheadSkipsNothingAtTheFirstStart`. Beyond any such limit nothing tells a stale answer from an operation that the feed has missed |
| K19 | No fix is possible: with no directory nothing shows a move, so events either wait, as by default, or may be an old host's. Consumers are told afterwards (`TestConsumersHearThatAnOldHostWasRelayedInAnOutage`) |
| K20 | Breaks no promise: every event of such an account is looked up, so no old host is relayed, and a host's own `#identity` is passed on. Seeing more would mean polling every document |
| K21 | Fixed where the lost node reaches the restored relay or, as a store, its bucket (L5, K21), `TestALostRelayThatSharesOnlyTheBucketLeadsNoFeed`. Otherwise no fix is possible: its folder is that of a power cut, after which it must start, and a resumed snapshot of memory is the same to the process as a pause; `TestALostLoneNodeThatTurnsUpAfterARestoreLeadsNoFeed` is expected to fail |
| K22 | Fixed where a restore finds a trace in a folder or the bucket (W3, B3, Q42, G35), `TestARestoreJumpsAboveEverySeqInTheBucket`, and where a folder that is put back whole can read its bucket (G34). With no trace no fix is possible: the inputs are the same whether or not a later `--first-seq` was given; `TestARestoreFromNothingButABackupJumpsAboveALaterFirstSeq` is expected to fail. Open: a whole folder that is put back while the bucket is down, or whose sequencer has no `--archive`; to wait would stop every restart during an outage, and no fix was tried; `TestASnapshotOfAWholeFolderJumpsAboveTheHistoryInABucketThatIsDown` |
| K23 | Fixed (L10), `TestCommitsOutOfOrderOutlastAStall`. For a host that is silent for over 30 s no fix is possible, since it looks just like one that has lost the commit (`TestAHostThatPausesForMinutesLosesNoCommit`) |
| K24 | Open: judging by the rev's date relayed an old host in 15 of 600 seeds, and releasing a commit that the new host's chain names let through one that the old key signed after the change ([K24](bugs/bug-K24-commit-in-flight.md)). A `#sync` tells of the break; `TestACommitFromJustBeforeAnAccountReturnsGoesOut` |
| K25 | Fixed for a path that is named twice (K25), `TestOnePathTwice`; all three recorded cases stay commits. For an op with no `prev` no fix is possible, since no block has the old CID (`TestACommitWhoseOpLacksPrevStaysACommit`) |
| K26 | No fix is possible: [tried](attempts-K26-K54-K76.md) with four clients. With `record` null or left out, two stock clients drop the event silently, and any object is not the record. It has a `note`, and every record that the reference PDS takes comes whole (H1b). `maxMessageSizeBytes` is a filter that the consumer asks for |
| K27 | Breaks no promise: the relay gives the record's JSON and CID, and a float or a string that is not UTF-8 is outside the data model. The error and the rebuilt CBOR are the client's, and subscribeRepos has the exact bytes |
| K28 | No fix is possible: the first release recorded no wall-clock times. Its events leave the window one retention after the upgrade |
| K29 | Fixed for handles and the retention that fits (K29, O6), `TestExplainTakesAHandleForItsAccount`. A host whose last five events were all refused, even of one account, is truly described, and was promised not to be called well |
| K30 | Fixed for SIGTERM (S10, Q14), `TestAVoterRestartsWhileAnotherIsDead`, `TestAVoterRestartsWhileTwoOfFiveAreDead`. After a crash no fix is possible: the survivor cannot tell a current disk from one that was put back after it had committed with the dead voter; `TestAVoterCrashesWhileAnotherIsDead` |
| K31 | Open: an only voter waits for a silent `--join` address. An attempt to go on once most had answered let an old disk lead without committed entries (`TestAWitnessThatWasCutOffLetsNoOldOnlyVoterLead`), and was undone; `TestAnOnlyVoterStartsBesideAnUnusedAddress` is expected to fail. For members that all move with no current list no fix is possible, since none has an address of another |
| K32 | Fixed (S3), `TestAManifestOutlastsASyncThatFindsNoRoom` |
| K33 | No fix is possible: without most voters or two stores an event cannot be saved, and without the directory's changes an old host would be relayed. The 10 s at a failover under `flow` are fixed (Q12), `TestALeaderThatTakesOverWaitsNoLongerForAHangingDirectory` |
| K34 | Open: with a bucket, a store now frees itself with a small part of its workspace (`TestAStoreFreesItselfWithWhatIsLeftOfItsWorkspace`). With none of it, or too little and no bucket, it waits for expiry or an operator; writing drafts straight to the bucket was not built; `TestAStoreWhoseWholeWorkspaceIsTakenFreesItself` |
| K35 | Fixed (K35): the sequencer says that it lacks room, `TestAMemberWithNoRoomToReceiveASnapshotSaysSo`, and a store on its disk makes way, which was not shown on the program. No fix is possible for a disk that is too small for the state and one snapshot, since a voter would have to drop its data before it had any other |
| K36 | Fixed (K36), `TestASnapshotOutlastsItsSendersLead`. A transfer still begins again if its own sender or receiver ends, which costs only time |
| K37 | Fixed for damage (S8, C1), `TestOneDamagedEventDoesNotStopTheFeed`. For a copy that is only missing or away no safe fix is possible: it may come back, and giving it up cannot be undone |
| K38 | Fixed for a segment with no copy (S7), `TestAStoreIsHealthyAgainOnceItsMissingSegmentIsGivenUp`. For a node that is down no fix is possible: it may have the bytes, so "erased" would be false until it returns or is removed |
| K39 | Fixed for a node that is down (K39), `TestAnEdgeThatIsDownDoesNotKeepTheStoresFull`. No fix is possible while the bucket fails: segments have nowhere else to go, and archived events no other copy |
| K40 | Breaks no promise: the 2 s hold only within the disks' capacity, and demotions and elections lose nothing. Those demoted for their disks stay a minority |
| K41 | Breaks no promise: each trial delays the few hosts that the node is given, as any slow link does, and trials grow rarer; `TestANodeThatFailsOnlyUnderLoadIsTriedEverMoreSeldom` |
| K42 | Not shown: it needs a large drain on separate disks, which one machine cannot stage, and it was not run again. It cost time only |
| K43 | No fix is possible: an expired cursor must get an error, and a break must show as `sync`; what a client then does is not the relay's. Repeats are slowed and listed, `TestARepeatedRefusalIsSlowedAndListed` |
| K44 | Open: accounts stay behind while their host's stream is down. Repairing them anyway was built, and turned five commits of a 45 s outage into a `#sync`; `TestAHostWhoseStreamIsGoneForGoodIsRepaired`. 200,000 marks on one host were not run |
| K45 | Fixed (H2), `TestALastingFloodLeavesTheOthersTheirRoom` |
| K46 | Open: hundreds of very large parked commits go out at once, and delay a crowd by seconds. A paced release lost commits in three ways, and was undone (H3); `TestOthersGoOnWhileParkedCommitsAreReleased` |
| K47 | Fixed (K47), `TestAHostsLargeExportsWaitBeyondItsTotal` |
| K48 | Breaks no promise: none bounds a host's accounts, `--accounts` does so for those who want it, and the rate limits bound what they can send |
| K49 | Open: a stranger who copies a rev can cause one `#sync` before an account's first commit or in its first hour; later ones are fixed (H4); `TestAStrangerWhoCopiesARevCausesNoSync`. Slots of the cache cost only time, and break no promise |
| K50 | Not shown: 100 and 400 hosts that delivered an event on each connection and then left frames unfinished delayed new hosts by at most 62 ms (E1). Bodiless requests give way after 250 ms, `TestUnfinishedRequestsGiveWayAndConsumersDoNot`; a flood was not run again |
| K51 | Fixed (K51): parked commits are moved out, whatever is being released, `TestParkedCommitsAreMovedOutOfExtentsWhoseRoomIsWanted`. If parked commits alone fill the stores, the feed still waits 5 s for them, since the only other way is to drop valid commits sooner |
| K52 | Breaks no promise: P3 makes the directory the authority, and the protocol signs neither `#identity` nor `#account` |
| K53 | Breaks no promise: it is what the operator asks for with `--allow-private-hosts`, which is off by default, and link-local and metadata addresses stay refused |
| K54 | Fixed where the proxy sets any forwarding header (N17), `TestGuessesThroughAnUndeclaredProxyAreLimited`. Otherwise no fix is possible beyond 40 guesses a second: of [three rules that were tried](attempts-K26-K54-K76.md), two let twelve guesses keep the operator out, and the third gave a guesser no limit |
| K55 | Breaks no promise: whoever has the cluster secret can already join as a node and make every call, so the token adds no power. The old secret must work during a rotation, or that would stop the feed, and it ends with the second restart |
| K56 | No fix is possible: the relay cannot reach a removed node's disk or a backup, and overwriting a file does not reach the old blocks of a flash disk or a snapshot. The DID, rev and hashes are what keeps the account taken down and its chain checkable |
| K57 | Not shown: a model-made review, fuzzing and planted bugs found no input that differs from two libraries, `TestMixedLanesAgreeWithTwoLibraries`. No person has audited it |
| K58 | Open: separate machines were not available. On one machine [the bad day](last-round-runs.md) still misses P4 |
| K59 | Open: 20 s in [the bad day](last-round-runs.md), with a lossy link and the cores nearly used up, and not fully traced |
| K60 | Open: 16 s for small hosts in [`loss-at-peak`](last-round-runs.md). The survivors have 4 cores for a load of 4.5 |
| K61 | Open: [the soak](last-round-runs.md) did not fit on the machine's disk. It costs time only |
| K62 | No fix is possible: the feed has one order, so any drain leaves behind a link with less to spare, and pacing it by the slowest would let one stranger hold backlogs until their hosts lose them. Such a consumer misses nothing |
| K63 | Breaks no promise: nothing is skipped, and all three recorded trials kept P4, with worst lags of 1.5 to 2.3 s. It was not run again |
| K64 | Not shown: `drain-crowd` was not run again |
| K65 | Breaks no promise: nothing is lost or reordered, and the delay needs both an event that the directory speaks against and the loss of its reader. The cursor that never moved was K13 |
| K66 | Breaks no promise: P4 excepts these delays, and nothing is lost. A node that cannot reach the leader, the stores or the hosts that others hear now loses its hosts (S4, Q11) |
| K67 | Breaks no promise: the 2 s hold within the machines' capacity, and beyond it large hosts are delayed and lose nothing |
| K68 | Not shown: 300 consumers of the whole feed take 9 GB/s, which needs separate machines |
| K69 | No fix is possible in the relay: the limits are the two kernels' buffers and the client's speed. `driftwood consumers` names which, and a consumer that keeps slipping gets `ConsumerTooSlow` |
| K70 | Breaks no promise: each wait is for an answer that P2 or P3 needs, or for a limit, and nothing is lost or reordered |
| K71 | No fix is possible: a silent edge can neither send nor close, and an overloaded one cannot know that a consumer has no other. Nothing is skipped on resuming |
| K72 | No fix is possible: the second release's nodes cannot apply the commands for these, so they wait for the last one's upgrade. It costs time, and no event |
| K73 | Open: laggards raised the live p99 by 142 ms at afaf386. Nothing was tried |
| K74 | Not shown: an hour's backlog needs separate machines, and `restart-storm` was not run again |
| K75 | Fixed (K75), `TestAConsumerInsideALargeMessageThatExpiresGetsItsError`. For a consumer that takes no bytes for 10 minutes no fix is possible: nothing can be sent to it |
| K76 | Breaks no promise: `cursor=0` asks for the oldest event, the operator asks for `continue`, and a time inside a jump skips nothing that the relay has. [Errors in their place were tried](attempts-K26-K54-K76.md): they leave no way to ask for the oldest event, and refuse consumers that missed nothing |
| K77 | Fixed for shards (O2), `TestAQuietShardAloneOnItsEdgeIsToldItsProgress`. For Jetstream's Go client no fix is possible, since it ignores `Progress`. A cursor among forgotten jumps goes on with a notice, `TestACursorAmongJumpsThatAreNoLongerListedGoesOnWithANotice` |
| K78 | Breaks no promise: the commit is found by the next sweep, and the time after that is the wait that keeps a late host's commits from being lost (L10) |
| K79 | Fixed (K79, Q27, W8), `TestAHostThatCannotListIsAskedAboutEachAccount`. After a rewind no fix is possible, since revs never go back; consumers are told (K120) |
| K80 | Breaks no promise: the chain is of delivered commits, hosts keep no earlier ones, and a held account is resynced when it is let through (`TestOnlySurplusAccountsAreHeld`) |
| K81 | No fix is possible: to deliver a commit again and to erase it exclude each other. It takes an operator's `redact --yes`, and the seq then replays as an explicit takedown |
| K82 | Breaks no promise: P1 and P2 ask that seqs only increase and that a break be an explicit resync. A lone node cannot tell its disk from an older copy, so without the jump it could use a seq twice |
| K83 | Breaks no promise: the break is announced, as P2 asks. What `tap` makes of a `#sync` is not the relay's to change |
| K84 | Breaks no promise: until the stores have said what they hold after a restore, the relay cannot tell lost events from late ones, and 1011 asks the consumer to reconnect with its cursor. Nothing is skipped, `TestNothingIsLostBeforeTheStoresOfARestoredClusterReturn` |
| K85 | Fixed before these verdicts, `TestARedactedAccountsCommitsReachNoStore`, `TestAnEventThatWaitedThroughARedactionIsAskedAboutAgain` |
| K86 | Fixed (K86), `TestSegmentsOfReplacedEntriesAreFreed`. The third seed was the audit's own race with the leader's next pass, which drops the lost node (`TestRereplicate`). The 3,900 seeds were not run again |
| K87 | Not shown: a check with 4,799 moves at afaf386 had no such violation. The soak did not fit on the machine's disk |
| K88 | Not shown: two more runs of [`loss-at-peak`](last-round-runs.md) recovered within 40 s of the kill |
| K89 | Fixed (O1), `TestACrowdThatWantsLittleDoesNotHoldBackAHost` |
| K90 | Not shown: the runs left no data to trace. The checker no longer excuses a commit below a `#sync` unless its script forfeits it (K107) |
| K91 | Breaks no promise: the check lacked its directory. The storm was not run again |
| K92 | Not shown: no logs were kept. A commit that is read after its account's move is K24 |
| K93 | Not shown: the restarts of all three nodes in `TestAWrongClockThatAllNodesShareDatesNothing` use no proxy between nodes, and that whole test takes 6 s. The check with its proxy was not run again |
| K94 | Not shown: no later run's replay read nothing, and none delivered a forged commit |
| K95 | Not shown: the one known cause is fixed, `TestTheAnswerToAnEarlierTermsMessageBringsNoSnapshot`. The last soak sent no needless snapshot, and none has been run since |
| K96 | Not shown: neither was staged again. A failover into a hanging directory with `flow` did stop the feed, and is fixed (Q12) |
| K97 | Not shown: it was not traced or staged again. 1.9 s is within the promise of 2 s |
| K98 | Breaks no promise: 250 ms was a goal, and the one run over 2 s was not staged again. `faults/degraded` runs in CI |
| K99 | Breaks no promise: 250 ms was a goal, and every figure is within 2 s. Only `unfinished-messages` was run again, and passed three times on a quiet machine |
| K100 | Breaks no promise: both are matters of speed, and were not measured again |
| K101 | Not shown: no soak was run to its end. The two causes that were found for a sequencer's disk to grow are fixed (S6, K86), and `refetch` was not traced further |
| K102 | Breaks no promise: a weakness of the tests, which is unchanged. These scenarios still judge every event for loss and order |
| K103 | Breaks no promise: a weakness of the tests, which is unchanged. `faults/failover` and the bad day limit the worst 10 s |
| K104 | Breaks no promise: a weakness of the tests, which is unchanged. The bad day has both checks |
| K105 | Breaks no promise: P4 is for healthy hosts, and these commits are still judged for loss and order |
| K106 | Breaks no promise of its own: the excuse mirrors K24 |
| K107 | Fixed ([the checker](checker-and-resyncs.md)), `scenarios/lagging-hosts.yaml` |
| K108 | Breaks no promise: no relay can read a commit that its host erased while the relay was down |
| K109 | Breaks no promise of its own: the excuses mirror K17 and K19 |
| K110 | Breaks no promise of its own: the excuse mirrors K30 |
| K111 | Breaks no promise: a weakness of the checker, which is unchanged. The relay's own statuses have exact tests in `test/regress/repair` (W9) |
| K112 | Breaks no promise: a weakness of the simulator, which is unchanged |
| K113 | Breaks no promise: a weakness of those runs. Later checks cut the power of real processes' disks, and lost nothing |
| K114 | Breaks no promise: the model-run checks of afaf386 had power cuts, slow disks, buckets, five voters and upgrades, though not scale |
| K115 | Breaks no promise: it is a weakness of the tests. The rules have staged tests in `consensus/core`, and 1,650 further seeds of `test/dst` passed |
| K116 | Breaks no promise: CI plants the bugs and needs the public test sets. The vector tests can run only on a processor that runs the vector code |
| K117 | Not shown: B2, Google's storage and a running indigo cannot be reached from the tests, so the first two are tried only against a fake with their known refusals (`TestServersThatRefuseExtras`). Python's `atproto`, and the older tests against a2066bc, were not tried |
| K118 | Breaks no promise: such a commit is signed, and undoing its ops does give `prevData`. The protocol fixes no order for undoing |
| K119 | Fixed (K119, Q21), `TestAStrayCommitThatIsReadAfterTheMoveBackNeverGoesOut`. If a fast clock dates the commit after the return no fix is possible, since nothing then tells it from a valid one (`TestAFastClockHidesNoCommitFromWhileTheAccountWasAway`) |
| K120 | Fixed (K120), `TestConsumersHearOfAHostThatHasGoneBack` |
| K121 | Fixed (K121), `TestADeadConnectionToAHostThatAnswersNoPingsIsSoonFound` |
| K122 | Breaks no promise: only the feed shows a move that a cache hides, so P3 needs the wait, and it lasts only as long as the directory has asked. `--directory-outage=flow` goes on |
| K123 | Breaks no promise: it costs a host one early request for each restart, and an account that is being repaired only time |
| K124 | Fixed (O6), `TestAnAccountThatIsOnlyLateIsSaidToBe` |
| K125 | Breaks no promise: the manual promises `progress` with an empty `did`, and without it a quiet filter would lose its cursor (K77). Both tested clients of that version read past it |
| K126 | Fixed (K126), `TestALookupThatHangsKeepsNoFrameOfAHostThatWasDropped` |
| K127 | Not shown: it was one run beside other work, and was not staged again. A stop of 10 s with `flow` is fixed (Q12) |
| K128 | Fixed (K128), `TestAStoreThatIsFullWithNoEventsDoesNotAdviseWaiting`: health names the cause. A state that outgrows its disk must stop the feed |

## Leads that nobody has followed up

- Connections between nodes that are dropped silently stall the feed for 3 to 7 s. A leader that cannot call two edges has those edges demoted.
- In the bad day a node with a lossy link was demoted only after 90 s.
- A stale folder that restarts at its old address may displace the live node that had moved. Uploads may take the room that an operator frees in a full bucket before the lease is written. `resolvedAfter` may read the state while it is being closed.
- A failover with half of the members down waits a second for their heartbeats.
- Extents that are opened between a redaction and its reaching the readers may outlive a restored erasure as unknown files.
- Not tried on the program: exports of several gigabytes, copies of a store's or an edge's folder, one `--advertise` on two nodes, a restore without `--archive`, a change feed that trails lookups by over 30 s, and the files in `deploy/` under systemd or Docker.
