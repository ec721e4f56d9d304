# An unseen stream reset hid a new account's first commits

**Found by** the seeded model of [resuming a stream](../resuming-a-stream.md). The model-run check `review` proposed to make the miss loud at the account, in place of a further proof of the stream.

**How it showed.** A host restarted its seqs, and the relay took the new stream for the old. A new account's commits below the cursor were missed, and its next commit began its chain with no `#sync`.

**Cause.** Any first commit of an account that no list had shown counted as chaining.

**Fix,** from version 9. It does not chain if it builds on a tree that is not empty, and that was written since its host was added (`beginsBehindAMiss`). It is then parked, as behind any gap: the missing commit may still come, and otherwise it goes out as a `#sync`.

| The missing commit's date | It counts as missed |
|---|---|
| Over five minutes after the host was added | Always |
| Within those minutes, which a fast clock can explain | If a whole list of the host has lacked the account |
| None, since revs are counters or `since` is left out | Likewise, if the commit itself is dated after the host was added |
| Before the host was added | Never |

| Weighed | Why not |
|---|---|
| The whole list alone, as for the JSON feed | A new relay's backlog begins in the middle of the chains of accounts that have since been deleted, and are in no list |
| Relay the commit, and follow it with a `#sync` | A first pair that is only swapped would still lose a commit. Parking mends that too |

**Cost.** Such an account's first event comes seconds later, and is a `#sync`.

**Its check** (`x-hosts`), and the earlier case chains/07, showed that an account which moved in lost its first commit to a `#sync`, if it had written elsewhere since its new host was added. A commit from before a move is now no miss (`TestAnAccountThatMovesInGetsNoSyncForWhatItWroteElsewhere`). The first try compared the two dates exactly, and chains/07 still showed: they come from two clocks, so five minutes are allowed.

**Left.** The commits below the cursor are still lost, so the README keeps the row. A miss goes unnoticed if the host's clock dates it before the host was added.

**Tests.** `TestAChainThatBeginsBehindAnUnseenResetGetsASync` and `TestANewAccountsSwappedFirstCommitsGoOutInOrder` fail without the fix. `TestANewRelaySendsNoSyncForWhatWasWrittenBeforeIt` guards the common case, with 300 accounts. `TestAnOldRefusedCommitIsNoNewsUnderAnOldIdentity` had its first commit build on one that the relay must have missed. That one is now from before the host was added. `TestRecordsAreSentForAGapBeforeAnAccountsFirstCommit` now demands the `#sync` on the whole feed too. The record's judge held that a gap before an account's first commit costs nothing, and failed 13 accounts whose host had left their very first commit out. It now allows the next one to come as a `#sync`, as after any other gap.
