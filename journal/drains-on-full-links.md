# A drain on full links

## The problem

Nine machines drained `machines/target-restart` at [14,500 commits/s](where-the-time-goes.md#what-holds-the-survivors) with 38% of their cores idle. A minute later they carried 20,000 live. [One machine with wide links](what-holds-a-drain.md) had not repeated that.

The rig of [full links](full-links.md) does, with `--backlog`: nine nodes behind 36 MB/s each, two of which lack 35% of their time and link. It needs `tenth.sh`. With the relay's own constants, what passes a shut window is 1,600 commits/s, so the first run measured only that trickle.

All runs of the rig shared their machine with other work, on 12 cores that the host did not cut. Frames are 5.6 KB. None lost an event.

## Where the time goes

The limit is the links' 299 MB/s over the roofline's 55 KB a commit: 5,400 commits/s, or 54,000 at full size. The nine machines' 73,000 went by their bare TCP, and not by starved links. The first column is one run of 80,000 commits, and the others are three each of 150,000, in turn.

| | 2ef2f0b6 | 2169c4c8: fewer bytes to edges, paced upkeep, shares | And the window below |
|---|---|---|---|
| Commits/s, without the first and last tenth | 1,764 | 2,841, 2,925, 2,898 | 3,035, 2,959, 3,234 |
| Over all of it | 1,617 | 2,623, 2,711, 2,768 | 2,774, 2,775, 2,817 |
| That takes so many times the limit | 3.4 | 2.0 | 1.9 |
| Five nodes had read their hosts, eight, and all | 40, 45, 50 s | 51 to 53, 54 to 57, 54 to 57 s | 49 to 50, 51 to 54, 51 to 54 s |
| The links were in use | 71% | 73, 75, 74% | 77, 77, 81% |
| The window was shut | 28% of the time | 26, 20, 19% | 7, 13, 17% |
| Of nine cores, computing | 3.3 | 2.7 to 3.2 | 2.9 to 3.2 |
| Consumers behind the first, p99 | 1.03 s | 0.93, 0.88, 0.83 s | 0.83, 0.83, 0.79 s |
| KB a commit, at both ends of all links | 116 | 73 to 75 | 73 to 76 |
| Hosts and consumers | 20 | 20 | 21 |
| To stores | 17 | 17 | 17 |
| To edges, with repeats and races | **53** | 14 | 14 |
| Compressed forms | 7 | 11 | 11 |
| Segments | 11 | 7 | 7 |
| Raft and other calls | 6 | 4 | 4 |

The data is in memory, so nothing waits for a disk. The last node in the first column was a starved one, alone for 5 s. Shares have ended that tail.

**Bytes were the cause, and the window is a twentieth.** The nodes wait for their links, and two thirds of the cores idle.

**Some of the gain is deferred work.** Segments need about 12 KB a commit, and get 7 in these short drains. At the end the oldest event in no segment was 36 to 45 s old, where the first column had 19. With all 12, these rates would be 6% lower [arithmetic].

**At 71e8b7ea, one run of the whole tenth, 360,000 commits, drained at 3,962 commits/s,** or 4,322 without its first and last tenth. That takes 1.4 times the limit. By then edges compressed for themselves on full links, and commits without proofs had a dictionary. A commit took 61 KB, the links were 89% in use, the window was shut for 4% of the time, and consumers were 0.24 s behind the first at p99. Five nodes were done after 86 s, eight after 89, and all after 90. Segments got 4.6 KB a commit and were 84 s behind, so with all of theirs it would be about 3,500 [arithmetic].

## The window's cycle

A trace of each node, 20 times a second, showed the same cycle every 2 to 4 s:

1. With no queue, the pace is half as much again as the best rate of any 500 ms. That was 5,500 commits/s, on links that carry about 3,900.
2. A link's buffer overflows. The latest consumer's delay counts for only a quarter at first, so the queue passes for speed, and raises the rate further.
3. A few consumers stand still for 0.5 to 2 s, by all signs in TCP's timeouts. The window shuts, and every link idles.

Two rules change, for backlogs alone and not under paced polls:

- **The latest consumer's whole delay is the acknowledgement,** and a minority's queue may be 500 ms deeper. It was 270 ms, by the discount.
- **For 4 s after a queue, the pace has a ceiling:** 3% above the best rate that has lasted 2 s, times the square of that rate's recent rise.

`TestADrainKeepsUnevenEdgesBusy` has nine edges of wandering speed, whose consumers stall when a link overflows. Cells give the share of the weakest edge's capacity that was used, and the latest consumer's p99. It was fitted to the trace by eye, and overstates the rig's gain threefold.

| Design | Links that drop packets | Random stalls | Starved edges | One weak edge | The capacity leaps sixfold, beside stalls |
|---|---|---|---|---|---|
| Before | 68%, 1.58 s | 92%, 1.37 s | 80%, 1.13 s | 100%, 0.81 s | 83%, 4.3 s |
| The whole delay, at the old depth | 66%, 1.51 s | 89%, 1.34 s | 75%, 0.87 s | 100%, 0.47 s | |
| A depth of 500 ms for all | 66%, 1.80 s | 98%, 1.68 s | 89%, 1.74 s | 100%, 1.54 s | |
| A fixed ceiling of 5% alone | 81%, 1.47 s | 83%, 1.29 s | 74%, 0.94 s | 100%, 0.80 s | |
| The whole delay, and 600 ms for a minority | 72%, 1.54 s | 96%, 1.46 s | 84%, 1.30 s | 100%, 0.80 s | 83%, 4.7 s |
| That, with the fixed ceiling | 81%, 1.48 s | 88%, 1.28 s | 79%, 1.15 s | 100%, 0.80 s | **44%**, 3.4 s |
| Chosen: 500 ms, and a ceiling that follows the rise | 80%, 1.50 s | 94%, 1.32 s | 80%, 1.10 s | 100%, 0.70 s | 80%, 4.7 s |

The fixed ceiling's margin grew only with the time since a queue. It held a drain at its start wherever stalls came at random, as they do while 30,000 hosts are dialled.

On the rig, one run each of 100,000 commits, on an earlier state of the same three changes:

| | Before | The fixed ceiling | A depth of 400 ms | Both |
|---|---|---|---|---|
| Commits/s, without the first and last tenth | 2,742 | 2,728 | 2,952 | 3,033 |
| Consumers behind the first, p99 | 0.97 s | 0.58 s | 1.10 s | 0.88 s |

So the depth gains the speed, and the ceiling pays for it. A variant with 600 ms and a fixed ceiling of 10% had 3,034 and 3,088 against 2,718 and 3,004, at 200,000 commits.

## What it costs

- Behind one edge of steady speed, the latest consumer's usual delay in a drain is 0.69 s in the model, and was 0.46. Its p99 falls.
- When an edge's capacity falls abruptly, its queue grows by the same factor from that deeper start.
- `outage-herd` ran three times in turn with and without the change, on 16 cores beside a backfill. The machine's host starved the older program's runs more, and spoiled its first. So the rates are no comparison: 8,594 and 9,928 commits/s before, and 9,135, 11,162 and 10,641 after. Consumers were behind the first by 0.44 and 0.41 s at p99, and then by 0.36, 0.56 and 0.51. Hosts that had caught up had 0.95 to 0.99 s with either.
- The rig's loss of a zone, with `tenth.sh`, once each: the worst class had 1.5 s before, and 1.6 after. All classes together had 0.9 and 1.5 s, and the second had that before the cut too.

## What stands in the way

- **Segments fall behind while a drain fills the links.** No run was long enough to show them keep up.
- **Cores, at full size.** The nine machines spent 1,562 µs a commit, so 25,000 a second would take 39 of their 72 cores before the kernel's part. A profile of three nodes with 6 M accounts is flat: rows 16%, verifying 11%, extents 8%, and nothing else more.
- **Paced polls.** With default flags the backlog comes in bursts, each of which the latest consumer must read in 0.72 s. An even flow needs live events to pass bulk in a node's batches, which are in one order. It was not built.
- **The flight is slow to follow longer trips.** In the flow's model, a node with 27 MB/s of live hosts has its trips go from 20 to 500 ms. The flight stays at 4 MB for 4 s, in which small hosts take all of it, and large ones fall 4 to 5 s behind. While it then stays full, a probe every 10 s costs about a second of intake. On a node with a tenth to spare, a host that had passed 5 s counted as returned, got a sixteenth of the others' turns, and lost 0.9 s in each. So a few hosts can wait for minutes beside a live median, and the window is not the cause. [Stalling cores](stalling-cores.md) has the fix.
- The opening backlog has no live hosts, so only `outage-herd` and the tests on virtual time show that those stay under 2 s.

## One node

`make bench` had [seemed 13% slower](eighth-release-runs.md#against-release-07) than ee316e5b. That did not repeat, and nothing was changed for it. The two ran in turn under `perf`, with the load after the drain cut to 1 s, on an EPYC of 32 cores with no AVX-512 IFMA that ran nothing else. One first run of each is left out.

| | ee316e5b | 1d3d0877 |
|---|---|---|
| Commits/s, without the first and last tenth | 91,841, 102,223, 106,502, 92,083 | 89,419, 103,796, 100,500, 94,160 |
| Over all of it | 77,547, 82,565, 76,190, 79,560 | 82,793, 92,978, 92,208, 86,987 |
| CPU a commit | 92, 85, 80, 90 µs | 94, 84, 83, 89 µs |

Both keep 7.5 of 8 cores busy. Verifying, whose code has hardly changed, took 42 to 49 µs in either, and the rate follows it from run to run: that is the machine's speed. No other stage differs by over 1.5 µs, but that lookups have moved among them. With the window held open the rates were 96,803, 103,391, 97,829 and 92,212, so it holds nothing there.
