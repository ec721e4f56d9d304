# Tests that the last round replaced

A model that had not written the changes read every hunk of `git diff afaf386 570ddb1` that takes an assertion out of a test. It read them only, and did not plant bugs.

| Test | What changed | Finding |
|---|---|---|
| wal `TestEveryChangedByteThatWasSyncedIsFoundOrMended` | A changed byte may now give the whole log | As strict: it compares every entry, where it had counted them |
| bucket `checkPurge` | Both versions of a live object stay | The old expectation was L2 |
| archive `TestAnUploadIsReadBackWhole...` | Counts whole reads only | As strict about damage |
| kv `TestSyncThatFindsNoRoom...` | No exit on ENOSPC | The old expectation was K32. The exit is still tested, on EIO |
| plan `TestALaggingNodeIsDemoted...` | A node that lost the outside stays a store | As issue 33 asks |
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
| `awayForAnHour` | The return has a date | Undated returns had lost their rows, which are back |
| `mayDelete` in the lease's tests | Named an expired segment | An unexpired one is tried too now |
| `TestOneOfFiveVotersLeavesNoParting` | Five voters leave a parting | Reversed on purpose (Q14), and as strict |
| `TestALeaderWhoseClockIsAYearFastDatesEventsByItsPeers` | Its directory sends no date | Weaker on purpose: peers no longer outvote a directory that agrees with the leader (D1) |
| `firstDate` in the tests of clocks | Retried a connection | It makes one try again |
| The simulated leader of `test/dst` | Ticks after the faults while a surplus copy is left | Slightly looser. The real one always ticks, and only a tick drops that copy |
| `TestAStoreThatIsRemovedInItsUploadBringsNothingBack` | Lost the removal during an erasure | It has both orders now |
| `TestAnAccountWithAGapCannotFillTheDisk` | Its host sends the missing commit at the end | The old expectation was wrong since K51. It now demands the exact chain, or a `#sync` at the gap. No test now demands a release for room without the host's help |

The mends in the last column were not read again, nor the test hunks of commits after 846a978.

Two cases of the checks ask for something wrong. `Caveat8` forbids the `#identity` that a move is promised, and `flow-no-sync` wants a `#sync` that takes a rev back. Their first replacements were weaker: one ran only the state, and the other had no outage.
`TestAStrayCommitThatIsReadAfterTheMoveBackNeverGoesOut` and `TestConsumersHearThatAnOldHostWasRelayedInAnOutage` run the program, and demand the exact story.
