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
