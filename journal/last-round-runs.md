# The large fault runs after the last round's fixes

One virtual machine of 32 cores with AVX-512 IFMA and one disk, with nothing else running. Its host took up to 7% of the CPU time. Limits, workloads and seeds are unchanged, and each figure is one run.

## The bad day, at fc2aa6c: failed

3.3 M events, and none was lost, forged or out of order.

- **Two needless resyncs.** That is [F1](bugs/bug-F1-forgery-syncs-a-dormant-account.md), which is fixed. The next run had none.
- **P4.** The worst p99 was 13.5 s, from 69 s on, and 5.8 s for small hosts. Hosts that had caught up had 2.8 s in the drain after the directory's outage, and 1.7 s after the kill of all. An earlier run of afaf386 had 4.8 s, on another day's machine.

| Seconds | p99 | What was going on |
|---|---|---|
| 0 to 170 | 1.9 to 13.5 s | The floods, the export of 2 GB, and a lossy link. It was 4 s in the first 10 s, before any of them |
| 170 to 270 | 0.6 to 2.5 s | The leader's disk lost, and the bucket down |

Nearly all of the delay came before the first receipt, so it is not the consumers'. The nodes took 2,575 µs of CPU a commit, which is 15.5 of their 21 cores, and in the last drain the machine was 80% busy and wrote about 500 MB/s.
That does not show that the cores were used up in the first 170 s. **The cause there is not traced**, and afaf386 was not run on this machine, so a regression is not ruled out.

The lead moved five times between 234 and 303 s, back and forth between two voters, and no log names a reason. A snapshot outlasted three of those moves. That became [V1](bugs/bug-V1-lead-moves-under-load.md).

## The bad day, at 146b67f: failed

3.3 M events, with no violation but latency. The worst p99 was 20.1 s, from 107 s on, and 4.4 s for small hosts. Hosts that had caught up had 2.6 and 2.2 s in the two drains. From 190 to 270 s the p99 was 0.9 to 2.4 s.

In the first 160 s the leader used 2.6 to 2.7 of its 3 cores, and the other nodes mostly 2.1 to 2.7 of 3 and 1.6 to 1.9 of 2. The machine was 11 to 19% idle, and its host took 3 to 6%. So the cores were nearly used up.
That does not explain all of it. The p99 was over 9 s from 50 to 140 s, when one node had a lossy link, and the median stayed under 1.5 s. That node was demoted only at about 120 s, which is a lead. afaf386 was not run on this machine, so **a regression is still not ruled out**.

The lead no longer went back and forth. It moved when the leader was lost, and once a second after the restart of all, because the new leader's state was slow to take entries.

## The soak, at c7072a8: no verdict

It began with a rolling upgrade from afaf386, on half of the machine and beside other work. After 552 s and 41 faults the simulator could not copy a node's folder, because the 72 GB of free disk were full. The checker judges only at the end.

## `loss-at-peak`: failed, for want of cores

| | afaf386 | fc2aa6c |
|---|---|---|
| Through the pause, for all and for small hosts | 1.3 and 1.7 s | 1.4 and 2.0 s |
| Worst p99 after the kill | 6.5 s | 11.2 s |
| The same for small hosts | 14.0 s | 16.4 s |
| CPU a commit | 758 µs | 757 µs |

Latency was the only violation. 6,000 commits/s at that cost take 4.5 cores, and the two survivors have 4, with 9,000 handshakes to make as well. One pair does not tell whether the difference is noise.

## `overload`, at 146b67f: clean

No node was demoted, and the lead did not move. Small hosts' worst p99 was 0.98 s.

## `make bench`, alternately

| | afaf386 | fc2aa6c |
|---|---|---|
| Commits/s, steady | 85,500, 91,500, 88,600 | 81,000, 94,600, 85,800 |
| CPU a commit, in µs | 92.0, 88.7, 91.7 | 100.8, 86.2, 93.4 |
| Worst p99 at 6,000/s, in ms | 12.6, 11.5, 11.9 | 12.3, 11.4, 13.4 |

The medians differ by 3%, which is less than the runs of one program do.

On another idle machine of 32 cores, afaf386 gave 61,100, 85,500 and 76,000 commits/s, and 1b15cc1 gave 82,300, 79,400 and 74,900. The worst p99s were 15.8, 12.7 and 12.9 ms, against 13.1, 13.1 and 13.4. No cost shows above that noise.

## The cases of the checks, at 9061f2e

171 of 176 hold. The others are K21, K17 (`Caveat15`), H3 (`K46`) and O5 (`upgrade-half-back`), which are open, and `Caveat8`, which [asks for something wrong](replaced-tests.md).
A model-run record of 129,198 events through 78 faults, and one of 47,745 through 8 restores, had no violation. Their latency was not judged.

## Not run on this code

`forty-late`, `restart-storm` and `make strangers`.
