# Extents: writing, reading and repairing three copies

Frames go around consensus, so something else must make them durable, with no pause when a store fails.

All figures are from one shared virtual machine (32 Xeon cores, ext4 on a virtual disk that `dd` reads at 1.0 to 1.4 GB/s), with a
load average of 5 to 24 from other work. All stores shared one process and that one disk. Nothing here was measured on
separate machines. The benchmarks are in `internal/store/bench_test.go`, except the one with forty readers, which was not kept.

## One stream for each store, not for each extent

A stream for each extent is simpler, but the only way to learn that a store is back is then to spend an extent on it. Instead
the writer keeps one stream to each store, and probes a failed store with a greeting that costs nothing. It replaces its
spare extent only when the spare is flawed *and* the set of good stores has changed since it asked.

The decisions are a pure state machine (`internal/extent/placement`), which its tests run on a simulated clock. 3,000 seeds of
random faults kept its invariants. Extents issued in 90 simulated seconds with one bad store of three:

| The store | Extents |
|---|---|
| is dead or hung | 5 |
| greets, then fails each sync or takes 5 s over it | 31 to 40, while its penalty doubles from 0.1 to 30 s |

A store that holds up the queue is given up after 400 ms, if enough others exist. That patience doubles each time, so that a
cluster that is slow all over is waited for. It first halved again after 10 s without a timeout. That was wrong: with 12 stores
that all took 3 s, the worst append took 8.4 s. It now halves only after 10 s of *quick* confirmations, and the worst is under 7 s.

With real sockets and syncs, 160 KB every 5 ms for 6 s, timed from the schedule, one of three stores failing halfway (one run each):

| Fault | p50 | p99 | Worst |
|---|---|---|---|
| none | 3.2 ms | 6.6 ms | 13 ms |
| stopped | 3.0 | 5.7 | 21 |
| hung disk | 3.0 | 5.5 | 11 |
| failing sync | 3.0 | 5.6 | 13 |

## Files

A file is records and nothing else, with the format's version in its name, so there is no file header or index to damage or to
read at start-up. Counting 64,000 files took 0.34 s with a warm cache. A record's header checksum covers its extent and offset.

Repair writes in place, rather than to a temporary file. The bytes at an offset are the same in every copy, so it cannot spoil a
good record, it needs no second 128 MB, it resumes where it stopped, and two copies damaged in different places mend each other.
After a failed sync the page cache cannot be trusted, so such a copy is evicted, and all of it is written again.

A limit: repair moves forward only. If one record is damaged in *every* copy, the old copies still serve the records after it,
but a new copy stops there.

Preallocating 128 MB was expected to make syncs cheaper. It made no difference that showed through the noise, and is not done.
Alternating, on 2 threads, with a local store:

| | 512 KB appends, MB/s | One 160 KB append at a time, ms |
|---|---|---|
| plain | 309, 753, 1,144 | 0.76, 0.81, 1.25 |
| preallocated | 594, 1,539, 637 | 0.79, 1.02, 1.14 |

On a quieter run pinned to 2 cores, a local store took 830 to 920 MB/s at 1.5 CPU-s/GB. Three remote stores *and* their writer on
the same 2 cores took 110 MB/s, which is 5 CPU-s/GB for each copy, counting both ends of its connection.

## Copies that no plan names

A store deleted whatever two plans in a row left out. That trusts the sequencer to know where every copy is, and it does not after a restore from a voter that had missed some moves.
This was first only documented, as a limit of restoring. It is wider than that: a store that had been given up also deleted its copies on returning, even if the other three disks were gone by then.
Both are beyond the loss of one machine, but in both the relay itself destroyed the last copy of saved events. Two black-box tests showed it.

| Option | Outcome |
|---|---|
| Delete nothing for some time after a restore | Not built. Nobody would read the copies, and it misses the returning store |
| The restore command scans the stores | Not built. It runs offline, on one machine |
| Stores report such *strays*, and the leader says which to keep and places the needed ones | Chosen. It needs no new command in the log, and a node of the earlier version behaves as before |

The obvious test, that the extent has enough whole copies on live stores, is wrong just after a restore: the earlier stores are up and listed, and have not yet said that they lack it.
The first version counted a copy once its store had answered any plan of the present leader. An independent check broke that twice: with three stores that died just after the fourth returned, and with three
whose files were truncated under them. So a copy now counts only if its store has answered a plan sent after the stray was reported, and a store looks at the length of every file before each report.
That takes 14 ms for 6,400 files and 138 ms for 64,000, about 1% of a core. Bytes that have rotted in all three copies still go unseen until they are read; reading three copies for each deletion was judged too dear.
Keeping and placing have different thresholds, or repair would drop a fourth store as fast as it was added.
The cost is that a returning store frees its disk only when the repair of its extents has ended.

## History against live writes

Forty readers fetched random cold 4 MB ranges while one writer appended 32 MB/s. Alone, its p99 was 5 to 11 ms. Three runs each:

| Bulk reads | Live p50, ms | Live p99, ms | Bulk MB/s |
|---|---|---|---|
| 9 at once | 131, 183, 131 | 344, 333, 256 | 969, 832, 842 |
| 9 at once, rate halved when a sync is slow | 2.3, 3.5, 2.7 | 72, 112, 72 | 231, 308, 367 |
| **2 at once, rate halved** | 3.3, 3.4, 3.1 | 25, 19, 20 | 564, 507, 406 |
| the same, without the kernel's read-ahead | 2.3, 3.4, 3.2 | 24, 51, 19 | 393, 616, 580 |

The guess was that a rate alone would do. But a sync waits behind whatever is queued at the disk, so the depth of that queue
matters more. The rate stays, for disks on which even two reads hurt. Its floor is 48 MB/s, above the feed's peak.

One reader replays from a cold cache at 890 to 960 MB/s on the store's own node (2 threads, 1.7 to 2.0 CPU-s/GB). The host of the
virtual disk may have had the data cached. Over one connection, with both ends on the same 2 threads and 9 reads allowed at once,
it got 365 to 403 MB/s.

## The leader's work for each extent

Each store's poll scanned every extent under the state's lock, and the placing of copies copied them all once a second. Reading on showed
three more: each tick scanned them on every replica, so did each new extent, and the check for sealing decoded up to 32,768 order records
once a second under the exclusive lock. Commits waited for all of these.

`go test -bench Duties ./internal/sequencer/state` has 30 stores, 150 nodes and 30,000 hosts. The figures are milliseconds, as the range of three
alternating runs on 8 cores of a shared AMD EPYC machine, whose load average was 70 at the end.

| | Extents | Before | Of that, locked | After | Locked |
|---|---|---|---|---|---|
| A store's extents | 64,000 | 3.4 to 8.4 | 3.6 to 8.2 | 0.13 to 0.19 | under 0.1 |
| | 640,000 | 110 to 120 | 103 to 106 | 2.7 to 5.9 | under 0.1 |
| A tick | 64,000 | 1.4 to 3.1 | 1.3 to 2.3 | 0.01 | under 0.1 |
| | 640,000 | 52 to 61 | 47 to 49 | 0.01 | under 0.1 |
| The open extents | 64,000 | 0.9 to 3.3 | 0.7 to 3.8 | under 0.01 | under 0.1 |
| | 640,000 | 41 to 47 | 41 to 47 | under 0.01 | under 0.1 |
| The extents to place: all before, and ten changed ones after | 64,000 | 22 to 32 | 7.9 to 9.9 | under 0.01 | under 0.1 |
| | 640,000 | 269 to 293 | 96 to 114 | under 0.01 | under 0.1 |
| 32,768 order records | either | 12 to 16 | 9.5 to 17 | 10 to 16 | under 0.1 |

The lock is timed in separate calls, so it can exceed the mean beside it.

An index in maps would have cut the work, but a store's 64,000 extents would still be copied under the lock. So the extents are listed
several ways in one copy-on-write B-tree, which a reader clones and walks with no lock. It is rebuilt at each start: 71 ms for 64,000 extents,
and 0.82 s for 640,000, in one run. All extents are still walked, without the lock, for the status and when the view changes.

The hosts were suspected too, and were not at fault: a walk over 30,000 holds the lock for about 0.5 ms at a time, and a node's whole list for 0.1 to 0.2 ms.
Applying and storing 2,048 changed accounts holds it for 3 ms. That is the commit path's own work, and was left.

Each poll also carried the store's whole plan. It now carries what changed: with 6,400 extents and no change, 48 bytes and 8 µs in place of 691 KB and 2.1 ms, in one run.
