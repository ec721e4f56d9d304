# The large fault runs before the fifth release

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

## What the manual of the fifth release reported

### The cost of the fixes, and large faults

One machine of 32 cores with AVX-512 IFMA for each row. Nothing was lost. [The journal](last-round-runs.md) has the causes that are known.

| Scenario | Figure | Fourth release | Now | At |
|---|---|---|---|---|
| `make bench`, alternately | Commits/s | 61,100, 85,500, 76,000 | 82,300, 79,400, 74,900 | 1b15cc1 |
| One of three nodes of 2 cores is killed at 6,000 commits/s, which need 4.5 cores | Worst p99, and that of small hosts | **6.5, 14 s** | **11, 16 s** | fc2aa6c |
| `scenarios/bad-day.yaml` | The same | Not run there | **20, 4.4 s** | 146b67f |
| Three nodes of 2 cores, offered 15,000 commits/s | Small hosts' worst p99 | Not run there | 0.98 s | 146b67f |
| `scenarios/soak.yaml`, upgrading from the fourth release | Verdict | | None: 72 GB of disk were full after 9 minutes | c7072a8 |

### Pauses, overload and catching up

Alternating runs on 32 cores without AVX-512, with the nodes pinned.

| Scenario | Figure | Second release | Fourth release |
|---|---|---|---|
| Three nodes of 2 cores, 28,000 hosts, 151 consumers, 6,000 commits/s | p99 of the worst 5 s, before any fault | **8.8**, 0.41, **6.0 s** | 0.13, 0.31, 0.17 s |
| | After a pause of 1 s | **6.2, 2.6, 4.4 s** | 0.88, 0.72, 0.97 s |
| | After a kill | **34, 4.3, 2.3 s** | 1.7, **14**, 0.91 s |
| | Small hosts' worst p99 | **17, 7.7, 3.5 s** | **6.5, 15, 4.7 s** |
| The same nodes, offered 15,000/s | Commits/s carried | 12,300, 11,700, 12,700 | 11,500, 12,300, 12,500 |
| | Small hosts' worst p99 | **9.8, 5.9, 3.5 s** | 0.68, 0.57, 0.58 s |
| Three nodes of 4 cores, 300 consumers of records | CPU a commit | 984, 965, 1,000 µs | 997, 1,023, 1,010 µs |
| | Worst p99 through a kill | 0.68, 0.88, 1.4 s | 0.59, 0.80, 0.75 s |
| | The same for small hosts | 1.6, 1.5, 1.8 s | 1.5, 1.6, 1.4 s |
| | A backlog, in commits/s | 19,100, 18,300, 20,200 | 26,600, 27,500, 25,600 |
| | Other hosts' worst p99 meanwhile | 1.2, 1.5, 1.4 s | 0.49, 0.39, 0.46 s |
| Forty laggards beside 260 live consumers | The slowest of records, in events/s | 6,900, 9,200 | 48,100, 26,700 |
| | Live consumers' p99, from about 50 ms | 538, 326 ms | 186, 486 ms |
