# Runs before release 0.8

These follow the fixes for lost data and wrong answers. No work on speed had landed. [Where the time goes](where-the-time-goes.md) has the run on separate machines.

## Did the fixes cost speed?

`make bench`, on a machine that ran nothing else, with the two programs in turn:

| | Commits/s in five runs | Median |
|---|---|---|
| ee316e5b | 83,315, 97,741, 102,973, 85,688, 89,195 | 89,195 |
| 79c9bfb8 | 86,209, 94,094, 82,970, 87,808, 89,042 | 87,808 |

The difference is inside the range of either. Three earlier pairs at c33a1643 say little, since that machine was starved: ee316e5b alone went from 54,000 to 80,000.

## The cases of earlier finds

At 5387c411, 157 of 166 held, among them all from the public network and the soak.

| Case | Why it did not hold |
|---|---|
| feeds/04 | Open, and in the README |
| known/06 | [No relay can decide it](histories-that-look-alike.md) |
| raft/06, user/06, user/07 | They follow recipes that the manual has since corrected |
| ops/05, ops/09 | They meet a deliberate wait and a deliberate refusal, as with ee316e5b |
| ops/11, store/05 | An erasure now [asks for the operator's word](one-rule-for-deletion.md). They hold with `adopt-archive` added |

Those that no longer reach their end are tests of the project's own:

| Case | Test |
|---|---|
| ops/05 | `TestANewerBackupOutlivesTheReplacementOfEveryNode` |
| ops/09 | `TestAFolderThatAnEarlierReleaseOnlyCreatedReplacesALostNode`, which writes that release's `node.json` itself |
| ops/11 | `TestSegmentsThatExpiredSinceABackupAndWereGivenUpHoldUpNoErasure` |
| store/05 | `TestWhatWasGivenUpInTheBucketHoldsUpNoErasure` |
| user/06 | `TestTheFailoverRecipeFindsWhatTheFirstRelayOwed` |
| user/07 | `TestTheFailoverRecipeCompletesAnAccountWhoseRecordsWereCutShort` |

An earlier run, at c33a1643, also failed chains/04, for the new check of [heads](only-heads-count.md), and known/01, since backfills got 501 in the first second of keeping records. Both are fixed.

Of the cases of older bugs, 167 of 176 held at ba6465f9. Six fail with ee316e5b too: K21, two of a first seq that falls, the eighth caveat, a takedown before a move, and half an upgrade that is taken back. K46 failed on loaded cores. Two of the records feed were late, since a first commit waited for the head of a host that has no calls. Both [hold again](only-heads-count.md).

## What the full suite found after each part had passed alone

| Failure | Cause |
|---|---|
| `scenarios/faults/backfill.yaml` | The [default budget](kept-records-budget.md) was one byte wherever the whole retention would not fit |
| `TestRecordingOfReferenceHosts` | The harness's directory had gained audit logs, and wrote a key of the older form into one as a `did:key` |

## Size

The aim was to replace and delete. The relay, without its tests and simulator, grew instead: by about 7,650 lines, less 3,800 deleted. Every area grew. The rules of versions 6 and 7 stay, since their logs must replay, so a replaced rule for accounts mostly moved to another file.

## The tests that are gone

A model-run check went through all 65, by reading. Seventeen have a successor, 15 tested a mechanism that is deleted, and 31 demanded an outcome that has changed by design. One had been dropped by mistake, and is back. The last, `TestConsumersAreToldAtOnceOfCommitsThatAreDroppedBeforeABreak`, no longer passes: such commits are now dropped only at the resync, and `desynchronized` came after 117.5 s, inside the promised two minutes. Tests that kept their names and changed were not compared.
