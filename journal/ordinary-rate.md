# The cost of a commit at 6,000 a second

## The problem

A commit at 6,000/s cost several times what it does in a drain. The goal was 120 µs with no worse latency. **It is not met, and nothing was changed.**
`perf stat` showed 6.2 system calls and 2.2 to 2.7 context switches a commit: each frame woke a thread, which read its socket twice.

All figures come from a relay on 2 cores of a Zen 5 VM, with the simulator on one more, at load averages of 13 to 47. The scenario was `bench.yaml` with TLS,
2,000 accounts, no backlog and 10 s of load. CPU is that of the whole run, which includes first lookups and the heap's growth (1.8 page faults a commit).
So few accounts and cores make a commit cheaper than in `bench-full.yaml`, and the two cannot be compared. "Before" is `0696263`. Runs alternated, and those in the tables were clean.

## Reading in rounds: built, and dropped

In this trial, on Linux, hosts' sockets leave the runtime's poller for an epoll instance of our own. It wakes all ready readers once every 3.5 ms, or at once after a quiet gap.
A short read counts as an empty socket. The last reader of a round wakes the loop, so frames wait in the kernel for about as long as they used to wait in `arrivals`.
Each host keeps its goroutine, so the limits, deadlines and pings are as they were. A host that brings 64 KB in a round starts the next one at once, so rounds do not cap its rate.
A reader that stops in mid-round delays the others by a timer, which is 1.75 ms past the batch gap.

| | Before | After |
|---|---|---|
| 450 hosts, on disk: CPU a commit | 179, 178, 186 µs | 165, 168, 177 µs |
| The same, from the 4th second to the 9th | 162, 161, 164 µs | 157, 151, 162 µs |
| The same: p50 | 8.3, 8.7, 8.7 ms | 9.4, 8.2, 8.8 ms |
| The same: p99 | 38, 198, 76 ms | 45, 40, 49 ms |
| 1,000 hosts, in memory: CPU a commit | 145, 171 µs | 138, 144 µs |
| The same, from the 4th second to the 9th | 122, 133 µs | 119, 129 µs |
| The same: system calls and context switches a commit | 6.1, 2.2 | 3.4, 1.0 |
| The same: p50 | 5.3, 5.9 ms | 5.3, 6.0 ms |
| The same: p99 | 19, 64 ms | 47, 27 ms |
| One host, in memory, after a drain: CPU a commit | 112, 116 µs | 92, 95 µs |
| The same: p50 and p99 | 5.2, 9.9 and 5.3, 10.2 ms | 5.5, 10.7 and 5.5, 10.8 ms |
| A drain of one host | 39,300, 37,100/s | 41,900, 37,800/s |
| A drain of 450 hosts, mean of nine runs | 39,000/s at 69 µs | 39,600/s at 70 µs |

The machine was too busy to show a change in p99 with many hosts. With one host, latency rose by about 5%.
So did p50 at 2,000/s from 100 hosts, in seconds 5 to 15 of `strangers/hang-ups.yaml`: 6.1 to 6.6 ms before, and 6.4 to 7.5 ms after. The reading now comes after the wait, not during it.
That scenario missed its limit on latency in two runs of three with either build, on three cores shared with the simulator.
With 450 hosts in memory, just after a drain, p50 fell from 5.8 and 5.7 ms to 5.3 and 5.2, CPU from 141 and 149 µs to 117 and 125, and p99 rose from 20 ms to 23 and 45.

The guess that wake-ups were most of the fixed cost was wrong on 2 busy cores: halving them saved about 3% once warm. More idle cores were not tried.

It was dropped because it saved 5 to 18% of a whole run, added no capacity, made latency worse in some settings, and took about 400 lines of socket code for one system.
It is worth timing again on a quiet machine with 8 cores, where idle threads spin more.

## Its variants

| Option, with 1,000 hosts | Result |
|---|---|
| Rounds of 4 ms | 139, 138, 141 µs against 159, 161, 154 in memory, but p50 was 0.3 to 0.5 ms worse. An idle runtime's timers are late by up to a millisecond |
| Rounds of 3 ms | p50 was 1.1 to 1.7 ms worse, with fewer context switches. Probably the rounds fell out of step with the batches |
| `GOMAXPROCS=2`, without the spare threads, and rounds of 4 ms | 155, 148, 161 µs against 135, 158, 161, and p50 was 0.2 to 1.3 ms worse |

## What is left

With rounds of 4 ms the profile had verification at 22%, readers 15%, the scheduler 10%, the two syncs 8%, applying 4%, consumers 3%, the loop 3%, the runtime's monitor 3% and scrubbing 2%.
Not tried: verifying a small round in the loop, fewer hand-offs for a batch, and fewer idle timers.

## Again, under a crowd

The goal was 600 µs a commit under the crowd of records, from about 1,000 on a processor without AVX-512. On three nodes of 2 cores with AVX-512, 28,000 hosts and 151 consumers, a commit took about 600 µs and 6 context switches.
The profile had compressing at 17%, writes to consumers 10%, verifying 7%, readers 6%, gRPC 10%, applying 4% and the collector 3%. `perf` put the scheduler at 8%, and the runtime's monitor at 5%.

Each option was switched on and off in one running cluster, in turns of 3 or 8 s, on a busy machine. Turns of one setting differed by 5 to 10%.

| Option | µs a commit, mean of eight turns | Context switches a second |
|---|---|---|
| As it is | 617 | 38,100 |
| Idle sockets looked at every 4 ms | 627 | 29,300 |
| The same, and socket calls that the scheduler is not told of | 601 | 27,800 |
| The same, and no spare threads | 583, with twice the p99 in other turns | 21,400 |

A collector at 300% gained nothing, and huge pages for the heap 3 to 5% in four turns. **None was kept**, since none is outside the noise.

Compression has no cheap setting either. On real records, Huffman coding alone takes 2.6 µs for 398 bytes, against 4.7 for 373, and zstd without it 1.3 µs for 483, against 4.3 for 368.
Compressing once for the cluster was not built. By arithmetic it saves 6 to 10% on three nodes, and about 30% on eight, for a hop, a hedge and some 200 lines.

Two small things were kept. The zstd encoder that was used last is used next, for 4.3 µs against 5.5. And a host's parsed certificates are dropped after the handshake. No profile had shown them, because all simulated hosts had shared one.
