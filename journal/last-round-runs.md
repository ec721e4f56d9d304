# The large fault runs after the last round's fixes

One virtual machine of 32 cores with AVX-512 IFMA and one disk, with nothing else running. Its host took up to 7% of the CPU time. Limits, workloads and seeds are unchanged, and each figure is one run.

## The bad day, at fc2aa6c: failed

3.3 M events, and none was lost, forged or out of order.

- **Two needless resyncs.** That is [F1](bug-F1-forgery-syncs-a-dormant-account.md), which is fixed. The run was not repeated.
- **P4.** The worst p99 was 13.5 s, from 69 s on, and 5.8 s for small hosts. Hosts that had caught up had 2.8 s in the drain after the directory's outage, and 1.7 s after the kill of all. An earlier run of afaf386 had 4.8 s, on another day's machine.

| Seconds | p99 | What was going on |
|---|---|---|
| 0 to 170 | 1.9 to 13.5 s | The floods, the export of 2 GB, and a lossy link. It was 4 s in the first 10 s, before any of them |
| 170 to 270 | 0.6 to 2.5 s | The leader's disk lost, and the bucket down |

Nearly all of the delay came before the first receipt, so it is not the consumers'. The nodes took 2,575 µs of CPU a commit, which is 15.5 of their 21 cores, and in the last drain the machine was 80% busy and wrote about 500 MB/s.
That does not show that the cores were used up in the first 170 s. **The cause there is not traced**, and afaf386 was not run on this machine, so a regression is not ruled out.

The lead moved five times between 234 and 303 s, back and forth between two voters, and no log names a reason. A snapshot outlasted three of those moves.

## `loss-at-peak`: failed, for want of cores

| | afaf386 | fc2aa6c |
|---|---|---|
| Through the pause, for all and for small hosts | 1.3 and 1.7 s | 1.4 and 2.0 s |
| Worst p99 after the kill | 6.5 s | 11.2 s |
| The same for small hosts | 14.0 s | 16.4 s |
| CPU a commit | 758 µs | 757 µs |

Latency was the only violation. 6,000 commits/s at that cost take 4.5 cores, and the two survivors have 4, with 9,000 handshakes to make as well. One pair does not tell whether the difference is noise.

## `make bench`, alternately

| | afaf386 | fc2aa6c |
|---|---|---|
| Commits/s, steady | 85,500, 91,500, 88,600 | 81,000, 94,600, 85,800 |
| CPU a commit, in µs | 92.0, 88.7, 91.7 | 100.8, 86.2, 93.4 |
| Worst p99 at 6,000/s, in ms | 12.6, 11.5, 11.9 | 12.3, 11.4, 13.4 |

The medians differ by 3%, which is less than the runs of one program do.

## Not run on this code

The soak, `forty-late`, `overload`, `restart-storm` and `make strangers`.
