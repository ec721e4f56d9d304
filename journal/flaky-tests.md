# Tests that fail now and then

## The problem
Two full runs of `.ci/run` each failed in one test, on code that had passed the same run before. One was a simulation, and one ran real processes. With some 700 simulations and 80 tests on real processes, a rate of one in a thousand for each fails every second run.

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
