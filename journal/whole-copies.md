# An erasure writes a segment whole

This replaces [amended copies](amended-copies.md).

## The problem

An erasure wrote only the changed pages of a segment, and later wrote them over the old file. So a store's files changed after they were written. Three faults came of that: erased pages that came back to an heir's heir, [shared pages that nothing checked](bugs/bug-V6-unchecked-shared-pages.md), and [a read with no limit](bugs/bug-a-hung-amendment.md).

## Measured

Four simulated stores with 36.4 MB of segments, and an account in the first of three blocks of each. Counted from the command to 3 s after "erased", in two seeds. The reads include the scrub.

| | Amended | Whole |
|---|---:|---:|
| Written to the disks, MB | 75.7 | 109.4 |
| Writes | 39 | 45 |
| Read from the disks, MB | 287, 324 | 205, 225 |
| Reads | 303, 341 | 192, 211 |
| Sent by the stores, MB | 38.8 | 122.5 |
| Virtual time, s | 3.6, 4.0 | 4.0, 3.2 |

A whole copy costs three times the touched segments in writes, whatever their size. These segments are small, so a third of each was edited. With 70 MB the earlier entry counted 15 times fewer bytes for amendments.

**The wrong guess** was that this factor is the gain. Since the fix for unchecked pages, each store read all of an amended copy anyway. So both ways pass once over every copy, and the whole one adds a write of it.
By arithmetic, an account in every segment of a 4.5 TB window costs 13.5 TB of writes: six hours on three stores at 200 MB/s each. The manual has always said "minutes or hours", replays hide the events at once, and in a bucket the objects were always written whole. That is not too slow. It was not timed on real disks.

The patch itself stays: the writer still decodes only the blocks that change. Outside tests, 387 lines were added and 752 deleted.

## Old folders

| Option | |
|---|---|
| Convert every inherited file at the start | A whole window can be in such files, so the start could take hours |
| Keep reading through amendments | That keeps the locks and the removal of bases, which are most of the code |
| **Write the few amendments out at the start, and use inherited files as they are** | Chosen: `disk/earlier.go`. It needs room for the segments that an erasure was replacing at the stop, and says so if there is none |

`testdata/amended.zip` has all 25 folders that ee316e5b passes through in three orders of amending and removing.

## The direct read of a bucket stays

`bucket/direct.go` was to go unless it gains. One read of 8 KB from a client that answers from memory, 5,000 times:

| | Allocations | Bytes, with the 8 KB |
|---|---:|---:|
| Direct | 70 | 13,628 |
| Through the SDK | 414 | 36,389 |

A narrow replay makes up to 6,000 such reads a second for each core, so that is two million allocations a second saved.

## Tests

| Removed or changed | Now | Why |
|---|---|---|
| Five tests of heirs in `disk`, and `TestAnAmendmentOfAHungFileEnds` | The three of `disk/version7_test.go`, `TestCopiesThatAnErasureHasAmendedOpenWhole`, and the unchanged `TestASegmentWhoseReadBackHangsFailsAndIsDeleted` | Nothing amends |
| `TestErasingAnAccountThatIsInEverySegmentCopiesNoFile` | `...WritesEachCopyOnce` | It demanded amendments |
| `TestAFaultAmidAmendmentsCostsNoOtherEvent` | `TestAFaultAmidAnErasureCostsNoOtherEvent` | The same faults, from the first new file on. "Lost bases" now loses all of that store's files |
