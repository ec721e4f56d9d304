# Runs before release 0.8

The last section is [on the final code](#on-the-final-code). The others follow the fixes for lost data and wrong answers, when no work on speed had landed. [Where the time goes](where-the-time-goes.md) has the run on separate machines.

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

## On the final code

Each comparison ran the two programs in turn, the older first, three times each, on an AMD EPYC machine of 32 cores that ran nothing else. Both were built by `make build`. A new machine's first run is slow until its memory has been touched, so 48 GB were written to `/dev/shm` and deleted, and no run was discarded as a warm-up. Cells give the runs in order. *Withheld* is the share of the CPU time asked for that the host did not give: steal time over busy time in `/proc/stat`.

### Against the first working version

`make bench`, each with its own simulator, with no AVX-512 IFMA. The mean frame was 5.0 to 5.1 KB, the generator's p99 lag at most 3.5 ms, and the checker clean every time.

| | 7fa25fb4 | 0a4d7890 |
|---|---|---|
| Withheld | 0.1, 0.0, 17% | 0.1, 0.1, 19% |
| Drain, commits/s | 64,598, 64,296, 50,109 | 85,857, 87,426, 63,498 |
| The same without its first and last tenth | 68,314, 67,188, 53,936 | 92,752, 94,127, 70,130 |
| CPU a commit in the drain | 117, 119, 139 µs | 90, 90, 115 µs |
| CPU a commit at 6,000/s | 269, 258, 314 µs | 167, 164, 203 µs |
| p50 at 6,000/s | 6.1, 5.9, 8.1 ms | 12.1, 12.2, 13.2 ms |
| Worst p99 | 11.4, 10.1, 31.4 ms | 19.2, 19.1, 22.2 ms |
| Peak memory | 1,495, 1,495, 1,547 MB | 1,489, 1,478, 1,526 MB |

By medians it drains 38% faster, and takes 38% less CPU at 6,000/s. Its p50 is twice as long.

### Against release 0.7

The new simulator drove both, on another such machine. `bench` ran alone. The other three ran side by side on one disk: `cost/three-mixed` on 8 cores, through `experiments/cost/measure.py --stretch 50:70:4000`, `directory/failover` on 20, and `directory/steady` on 4, shortened from 310 s to 90. The host withheld at most 0.9% during `bench`, and 0.2% during the others.

| Scenario, mean frame | Figure | ee316e5b | 0a4d7890 |
|---|---|---|---|
| `bench`, 5.0 KB | Drain, commits/s | 90,543, 82,623, 86,119 | 76,327, 82,650, 82,190 |
| | The same without its first and last tenth | 110,642, 97,321, 100,620 | 83,116, 91,489, 87,695 |
| | CPU a commit in the drain | 77, 87, 84 µs | 101, 92, 96 µs |
| | CPU a commit at 6,000/s | 166, 182, 174 µs | 184, 160, 157 µs |
| | Worst p99 | 18.6, 18.8, 20.2 ms | 19.8, 18.8, 18.6 ms |
| | Peak memory | 1,435, 1,410, 1,437 MB | 1,448, 1,431, 1,444 MB |
| | Checker | Clean | Clean |
| `three-mixed`, 5.6 KB | CPU a commit, from 50 to 70 s | 543, 517, 515 µs | 458, 497, 477 µs |
| | Context switches a commit | 3.09, 3.05, 3.03 | 2.34, 2.42, 2.45 |
| | Worst p99 | 202, 227, 129 ms | 162, 288, 206 ms |
| | Peak memory | 1,912, 2,131, 1,947 MB | 2,141, 1,976, 1,546 MB |
| | Checker | Clean, **failed** (2.36 s), clean | Clean, **failed** (2.27 s), **failed** (2.04 s) |
| `failover`, 5.6 KB | p99 | 2.47, 2.24, 2.37 s | 0.97, 0.90, 0.97 s |
| | Worst p99 | 3.19, 2.39, 2.53 s | 1.06, 1.04, 1.08 s |
| | That of small hosts | 2.60, 2.34, 3.76 s | 1.34, 0.99, 1.32 s |
| | CPU a commit | 397, 385, 388 µs | 334, 342, 350 µs |
| | Checker | **Failed** on latency, all three | Clean |
| `steady`, 5.5 to 5.7 KB | p50 | 0.92, 0.95, 0.97 s | 0.49, 0.48, 0.49 s |
| | p99 | 1.96, 2.01, 2.07 s | 0.85, 0.84, 0.84 s |
| | Worst p99 | 2.12, 2.23, 2.20 s | 0.96, 0.91, 0.95 s |
| | Checker | **Failed** on latency, all three | Clean |

**One node drains more slowly than 0.7.** By medians it is 13% slower in the middle of the drain, where the ranges do not overlap, and 5% slower over all of it. It takes 14% more CPU a commit there. The cause was not traced.

`three-mixed` failed only in its opening backlog, where a consumer was behind the first by the p99 in brackets. The generator's p99 lag was 19 to 31 ms in that scenario, whose simulator shares the 8 cores, and under 4 ms in the others. No run lost an event or gave a wrong one.

### The large scenarios

`restart-storm` and `target` ran unchanged, one after the other, with the new simulator and no AVX-512 IFMA. The mean frame was 5.6 KB, and the generator's p99 lag at most 5.6 ms.

| Scenario | Figure | ee316e5b | 4e82cc1c |
|---|---|---|---|
| `restart-storm` | Withheld | 10.6, 0.4, 0.5% | 0.1, 0.5, 0.4% |
| | Opening backlog: caught up | 6.4, 6.6, 6.3 s | 7.5, 7.3, 7.2 s |
| | After the restart: all hosts connected | 2.7, 2.2, 2.8 s | 2.8, 2.7, 2.3 s |
| | Caught up | 11.0, 20.0, 11.9 s | 10.7, 10.1, 11.2 s |
| | That drain, commits/s | 71,490, 40,419, 67,867 | 77,564, 80,728, 74,488 |
| | Worst p99 of hosts that had caught up | 0.97, 0.95, 0.97 s | 0.97, 0.97, 0.98 s |
| | Worst p99 otherwise | 838, 105, 79 ms | 75, 122, 227 ms |
| | CPU a commit | 358, 344, 350 µs | 338, 343, 337 µs |
| | Peak memory | 2,647, 2,462, 2,310 MB | 2,484, 2,592, 2,426 MB |
| | Checker | Clean | Clean |
| `target` | Withheld | 15.0, 0.4, 0.6% | 3.5, 0.1, 0.2% |
| | Opening backlog: caught up | 6.0, 6.4, 6.9 s | 8.1, 7.3, 7.4 s |
| | p99 | 1.57, 0.88, 0.47 s | 0.73, 0.78, 0.55 s |
| | Worst p99 | 2.79, 2.06, 1.29 s | 1.25, 1.17, 1.39 s |
| | That of small hosts | 2.98, 2.20, 1.09 s | 1.46, 1.41, 1.64 s |
| | That of the worst class | 3.38, 2.57, 1.98 s | 1.65, 1.34, 1.82 s |
| | CPU a commit | 2,060, 1,877, 1,932 µs | 1,843, 1,712, 1,751 µs |
| | Peak memory | 2,480, 2,558, 2,536 MB | 2,484, 2,466, 2,629 MB |
| | Checker | **Failed** on latency twice, then clean | Clean |

A new cluster takes about a second longer than 0.7 over its opening backlog, in both scenarios. That was not traced.

Two peaks of `restart-storm` are over its limit of 2,500 MB, in clean runs. The checker takes its readings before the closing replay, and the printed peak includes that replay.

`refetch` and `migrations` ran unchanged at c2d94048, side by side on 16 cores each and one disk. **0.7 was not run**, for lack of time, so these are no comparison. The host withheld 1.0, 1.9 and 0.4%.

| | `refetch` | `migrations` |
|---|---|---|
| Mean frame | 5.6 KB | 5.3 KB |
| The generator's p99 lag | 3.1, 3.5, 3.1 ms | 10.6, 11.1, 10.6 ms |
| p99 | 24, 26, 25 ms | 0.89, 0.90, 0.88 s |
| Worst p99 | 28, 32, 31 ms | 0.92, 0.93, 0.90 s |
| That of small hosts | 27, 33, 30 ms | The same |
| Untimed commits | 2,123 of 782,123 | About 25,400 of 385,400 |
| Resyncs | 1 each | 9,413, 9,448, 9,384 |
| CPU a commit | 265, 287, 268 µs | 1,197, 1,269, 1,209 µs |
| Peak memory | 1,170, 1,200, 1,264 MB | 2,704, 3,469, 2,854 MB |
| Checker | Clean | Clean |

### The soak

One unchanged run of the code of 55c621fe, which began with a rolling upgrade from ee316e5b. It had 18 of the machine's 32 cores. Tests kept the others full, and shared its disk. The hosts' replay window was in memory. The mean frame was 5.6 KB, and the generator's p99 lag 8.7 ms.

**The checker found nothing lost or wrong in 21.7 M events and 227 faults, but calls the run invalid.** In 4,485 of 3.5 M connections the relay asked a host for events that had left its replay window, beyond the three that the simulator allows for. Whether the window is too small for this release, or the relay asks from further back than it needs, was not traced. Two events or heads were still owed when the load ended, and came within the five minutes allowed.

| | Now | 0.7, in [an earlier run](earlier-figures.md#release-07) |
|---|---|---|
| p50; p99 | 96 ms; **4.0 s** | |
| Worst p99; that of small hosts | **12.5 s; 17.4 s** | 18 s; 22 s |
| CPU a commit; peak memory | 1,015 µs; 5.3 GB | |

The p99 of all hosts was over 2 s in 16 of the 60 minutes. Those spans were not traced one by one. The worst minute had a partition of one node, and two kills and a full disk of another. Small hosts were 3 to 6 s late in most minutes with a kill, a pause or a partition.

### The bad day

One unchanged run of c2d94048 on 32 cores, on a machine whose memory had been in use for hours. Other work ended during its import. **The checker was clean,** in 3.29 M events. The mean frame was 5.6 KB, and the generator's p99 lag 4.6 ms.

| | c2d94048 | [3821b9cb](bad-day.md#with-the-window) | ee316e5b, in an earlier run |
|---|---|---|---|
| Worst 10 s of each class | 1.0 to 1.3 s | 2.7 to 3.2 s | 0.65 to 11.3 s |
| The drain after the kill of all | 12,000 commits/s, and 74 s | 6,900, and 173 s | 10,800, and 103 s |
| Consumers behind the first meanwhile | A p99 of 0.54 s, and at most 3.5 s | 3.2 s for some | |
| Hosts that had caught up | 0.97 and 1.0 s | 2.1 and 1.5 s | 2.1 s |
| Exports: for two greedy accounts; for the rest | 24 GB; 4.5 GB | 47; 7.7 GB | 30 GB for those two |

The goals of 1 s and of 15,000 commits/s are missed. The three runs are no comparison, and [untouched memory](what-holds-a-drain.md#a-machines-first-run-is-a-third-slower) may have slowed the earlier two.

Two tries with 6b7cb91f have no verdict. In the first, a restarted node found its port taken, since the range of outgoing ports had been set too wide. The second shared the machine with a load average of 80 and a disk that was nearly full. It fell over four minutes behind, and was stopped.
