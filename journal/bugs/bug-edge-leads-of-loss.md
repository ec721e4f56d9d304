# Three ways in which an edge could skip events

**Found by** a model-run reading of the code at afaf386. The first and the third were then shown on the running program, as N15, N34 and N26.

| Where | How it would show | Cause | Fix | Test |
|---|---|---|---|---|
| `assemble/seek.go` | A time cursor at the last event before a given-up loss skipped that event | The seek took a segment's last seq for its last event, though that seq may be lost | Such a segment's block is read. A reader starts after a segment or a record only if all its ops are older than the cursor | `TestSeekAroundTheEndOfASegment`, which fails without the fix |
| `cache/build.go` | A filtered replay got a block that ended before it began | The plan of a probe stayed with the reader if the block was then skipped, and built the next one | A plan is taken from the reader before anything else | `TestAPlanDoesNotOutliveASkip`, which fails without the fix |
| `stream/cursor.go` | A consumer that met a loss within a commit, and went on, lacked the first records of the next event | The count of that commit's records outlived the move | A consumer's place is one value, which a move replaces whole | `TestALossWithinACommitSkipsNoRecordOfTheNext`. It uses the new type, so it was not run on the old code |

**Cost.** None.
