# Tests that fail now and then

## The problem
Two full runs of `.ci/run` each failed in one test, on code that had passed the same run before. One was a simulation, and one ran real processes. With some 900 simulations, a rate of one in a thousand for each would fail more than every second run.

## A loss that depended on who reported it
`TestARestoreWithoutAnyEventsHasOneLoss` restores a backup whose segment (seqs 1 to 4) and later extents are all gone. Two workers of a store meet that loss: erasing at the segment, and rewriting at the extents. Each reports from where it stands to the end of the run, and the leader preferred rewriting's report. In the failed run the status showed the whole run, rewriting reported a moment later, and `skip-lost` gave up only the extents.

| Option | Outcome |
|---|---|
| `skip-lost` names the range that the status showed | Not built. The status itself shows only a part if rewriting reports first |
| Join the two reports | Not enough, for the same reason |
| **The leader goes back to where the run begins**, over segments that no store, object or orphan has, or that a store has found lost | Chosen. `TestARunOfLostEventsIsOneLossWhoeverMeetsItFirst` tries each order, and four of its seven cases fail without it |

Left: with several stores, the writer of a later draft may report first, and the run then takes two `skip-lost`. So does a run that begins in the bucket.

## A seed now decides the whole simulation
A seed fixed only the faults. `TestThreeNodesWithinThePublicLimit` [failed 4 of 66 runs](stranded-commits.md) of one seed, so a pass said little about the next run, and a failure could not be repeated to be traced.

| What differed between runs | Now |
|---|---|
| The order of goroutines: time slices, the collector, slow system calls and the scheduler's own chance | They take turns. A turn ends when its holder waits, yields or ends, and the seed picks the next as the race detector's scheduler would |
| `select`, timers that are due together, the order of maps, `math/rand`, `crypto/rand` | One stream from the seed, from the first package's `init` on |
| Maps whose keys have pointers, such as a context's children | An object is hashed by a name that it draws, and not by its address |
| `sync.Pool`, weak pointers and cleanups | The collector leaves them alone |
| A mutex's starvation mode, and `time.Now` in `init` | Virtual time |
| The real disk's free space and kind, the order of a folder's names, inodes in a power cut | Fixed, or sorted |
| The process's real CPU time, which paced filtered replays against virtual time; its memory and limit of files | Fixed |

Making the collector itself repeat was considered first, and not tried: one more allocation, as from a longer path, would move every address after it.

**What it costs.** One run of CI now tries one order for each test and commit, and running it again tries no other. Hunting takes `-count` or `ORDER`. No goroutine is interrupted between two waits, so the simulations no longer meet a race that needs that; the tests on real processes do. An edge's page that was read once stays in memory, so only unit tests and real processes read one twice. It hides no failure: a commit whose order meets a bug fails every time.

**Does it repeat?** 270 tests (`random`, `blackbox`, `backfill`) ran twice, side by side on a loaded machine, once on a disk and once in memory. Of the 262 that are simulated, 261 drew the same chances to the end. The other keeps a map by the paths of its temporary folder, and differs only in its last assertion. Another processor, which batches signatures differently, was not tried. `TestTheSeedDecidesEveryRace` guards the mechanism.

Simulations now keep their files in `/dev/shm` where that is large. `regress/edge` alone wrote 530 MB to the disk whose syncs the fault scenarios time.

## Tests on real time
These were found by repeating compiled tests on a machine whose load was two to six times its cores.

| Test | Failed | Cause | Fix |
|---|---|---|---|
| `TestCallsResumeAfterARestart` | 3 of 36 | A connection was listed only after it had begun to serve, so `Close` could miss it | It is listed under the lock. With a sleep in that gap the test failed 10 of 10, and now none |
| `TestWhoIsHandedTheLead` | 8 of 100 | `wait.Tick` took its phase from the real start of the process, also on a test's clock | Such a clock has its own phase. 0 of 300 |
| `TestAWrongKeyStaysTheReasonThroughATakedown` | 3 of 23 | A probe that fell into the takedown gave the commit up as `not_replayed`, which replaced the reason. Any takedown of over a second did that | The reason stays. The test now also holds the takedown for 3 s, and failed 3 of 3 without the fix |
| `TestADamagedFileCostsOnlyTime` | 7 of 29; always with `GOGC=off` | The test's pages stayed in memory until a collection, so nothing read the damage | The test collects |
| Any test of the dashboard | Once | The harness gave out port 10080, which browsers refuse | Ports begin at 10100 |

## A flood that got its share twice
`TestAFloodGetsItsShareAndRedactionFreesAFullDisk`, with three real nodes, failed twice while another job took the cores, with 3.6 and 5.0 MB stored for a limit of 3. Pauses of up to 0.3 s never caused it on virtual time (80 seeds). A pause of the host's reader for 1.2 s, within 1.5 s of the flood, did in 15 of 30 seeds. Wrong guesses were a rebalancing just after the start (0 of 100) and hurried rewriting, which only follows.

A reader reported a host's use of the disk once a second, and the leader stored the reports once a second. The cursor had long been committed by then, so the next reader went on from it with the share unspent.

| Option | Outcome |
|---|---|
| The state adds up the sizes of claims | Not built. Old bytes must decay, by lifetimes that only the leader knows, and the sizes are whole KiB |
| The leader adds them up in memory | Not built. A stalled reader is often the leader |
| **A batch carries its reader's estimate**, itself included, whenever that has grown by a 16th and 256 KiB | Chosen. The charge and the cursor change in one entry. 0 of 80 seeds failed, half of them with syncs of 20 ms |

`TestAFloodGetsNoSecondShareWhenItsReaderStalls` failed 10 of 10 seeds without it, and none of 30 with it. Frames that a reader has stored, and that come too late for a seq, are charged to nobody. The flight bounds them, and rewriting drops them. The reports stay, since a cluster at version 7 has only those.

## Three tests that took a stall for a fault
Load alone had shown each of these once in hundreds of runs. Stopping the test's whole process group at random, for up to 0.3 s, showed two of them within minutes. The third was staged on virtual time.

| Test | Cause | Change |
|---|---|---|
| `TestAnEmptyEdgeHasWhatACrowdThatComesOverHasMissed`, 3 of 150 with such stops | A spare edge that was paused for its linger time begins again at the head, by design. That is 5 s, and the test had set 0.1 s. The earlier guess, a feed that is a second behind, was wrong | It lingers for an hour: 0 of 150. Its last step, which needs the short time, is a test of its own |
| `TestRestoringAHostReachesTheAccountsThatLeftIt`, on real processes; 0 of 210 seeds on virtual time | It demanded that the explanation of a host nowhere says "taken down". That rightly names its last refusal, of an account that is taken down, once the reader's report has come. The test passed only by being quicker | It waits for that line, and forbids the words everywhere else |
| `TestRecordsFollowEachSync` | The extra `sync` was on the JSON feed, where an entry that is cut short begins again, as the manual says. A pause of the reader for 1.9 s in a random step gave one in 21 of 60 seeds, and never two. The whole feed had its five `#sync`s in all 60 | On real processes it counts the entries and exports only until a node is demoted or down. On virtual time it always does. It now also counts the `#sync`s, and `TestAnEntryWhoseSenderStallsBeginsAgainOnceAndCausesNoResync` stages the stall |

Whole runs of the unit tests, with such stops or at the lowest priority, then showed four more. Each failed once.

| Test | Cause | Change |
|---|---|---|
| `TestAnEdgeThatNoCrowdWouldComeToDoesNotStandBy` | By reading: a stall stopped the feed before the edge had heard of its drain, so the feed began again | It first waits for the new view |
| `TestAVoterWithNoRoomForItsSnapshotRestartsAndVotes`; 1 of 480 with random pauses before its restarts | Two voters restart at new addresses, and were told only the third's. If that one had the parting, the second recovered without ever meeting the first. A relay's leader puts new addresses in the log, and this test has none that does | Each is told both addresses |
| `TestAHostThatDeliversKeepsItsSocket…`, and with it `TestQuietHostsTakeTurnsAtTooFewSockets`; 21 of 104 with a stop every 15 ms | The host that gives way dials again after about 40 ms, and the one that waits looks every 10 ms. After a stall either may win. A node ends that turn again 30 s later, but the tests made only one | They make another only if the first host has its socket back: 0 of 180 |
| `TestRestoredGroupGrowsAgain`; in none of 360 runs after | By reading: it stopped the leader before the others had heard that the third seat was committed. They were still a group of two, one of them dead | Every test's change of voters ends only once each has heard of it. The relay has that window too, of about one heartbeat, and then waits for its leader to return |

## A rest that outlasts the harness's patience
`TestWithRightClocksNoPauseOrPartitionMisdatesAnEvent` failed in 1 of 8 seeds at 04992419, and in 6 of 12 on a later tree, with no date wrong. Its twelve rounds demote one node five or six times, so that its rest doubles to 160 s, and the harness waits 90 s for its health or its feed. The manual allows 5 minutes. The test now waits for as long while health says that the node is degraded. Its faults, seeds and bounds on dates are as they were.

## `make test` on two cores
It took 384 s, and 512 CPU-seconds, of which about 125 are linking and `go vet`. Go runs as many packages at a time as there are cores, and those of the edge, the operator and repair mostly wait, for a minute or more each. With four at a time it took 246 and 251 s, and 458 and 470 CPU-seconds. The build cache was warm, and the machine was loaded.

## Left as they are
- **`faults/zones`** once had a worst 10 s of 2.46 s for a limit of 2, and `faults/failover` 1.88 s in the same seconds, while several whole builds used the disk. Their other runs had 1.0 to 1.4 s, of which the paced fence is 0.85. At the lowest priority, with a load of two to five times the cores, `zones` later had 1.1, 1.3, 1.6 and 2.1 s. The last came between two faults, while the generator itself was up to 0.2 s late, so the cores were short. No cause in the relay was found.

## The runs
All were on a shared machine, on commits between 3821b9cb and 71e2bbd7.

| Check | Runs | Failed | Of those, on 71e2bbd7, which has every fix |
|---|---|---|---|
| `blackbox` on real processes | 27 | 5 | 1 of 4: `TestRecordsFollowEachSync` |
| A package of unit tests; the quick ones ran most | 26,421 | 18 | 0 of 4,686, with 8 of `role/edge` |
| A fault scenario; each ran at least once | 22 | 1 | Not run |
| `make interop` | 2 | 0 | 0 of 1 |
| A part of `make upgrade` | 4 | 0 | 0 of 1 |

Every simulation passed with seed 1 when the turns came in. At 34145908, `access`, `followers` and `homes` passed eight seeds, and the new tests of `backfill`, `hosts` and `restore` four. No simulation was repeated with `TEST_PLC_UNLIMITED=false`.

## A fake host that wrote under its lock

`TestAnExportOfManyTinyNodesIsALargeOne` hung in one full run. Its fake host sent a large export while it held the test's one lock. The download had begun to take its host's lock, for the totals of exports, and a sweep held that while it asked the test for the stream's progress. The real stream's progress waits for no network, so the cycle was the test's own. The fake host now writes outside its lock.

## Tests for the bugs that had none

Eight known issues got a test that is expected to fail. Each has a control: a step without the trigger, or with the README's remedy, that must pass. The exception is the one of many moves, whose control is the test beside it.

- Staging an erasure behind backups showed that health was silent if the budget for kept records was well below the stores' room. On a store of 40 MB the second erasure waited, and health was ok. It now also warns while an erasure is unfinished and the stores have no room for a copy of the records.
- A deletion after a move is late only if no check has yet seen the account active at its new host.
- A stray delays `desynchronized` from 121 to 225 s, if the export fails too. With an export, the `#sync` comes after 123 s in place of 45.
- The post that waited 100 s after a round trip did not show in 16 stagings, with and without an announcement, and with pauses of 18 and 50 s. It has no test.
- All hostile inputs at once have never been seen to exceed the memory, so no test can be expected to fail.
