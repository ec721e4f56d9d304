# The release's figures

Old and new ran alternately, three times each, on quiet machines of 32 AMD EPYC cores, with a fresh machine for each table. **None had AVX-512 IFMA,** except where that is said. Each program was built by `make build` and driven by its own commit's simulator.
A cell gives every run, in order. *Withheld* is the steal time of `/proc/stat` over a whole run, as a share of busy and stolen time.

## `make bench`

One node of 8 cores, with frames of 5.0 to 5.1 KB. The two later programs had `--plc-unlimited`, which the first does not know.

| | 7fa25fb, [the first](first-working.md) | 83d8e9e | 5bd92e85 |
|---|---|---|---|
| Commits/s, without the first and last tenth | 60,100, 67,100, 69,300 | 84,600, 76,700, 80,100 | 92,400, 99,100, 93,900 |
| Over the whole drain | 55,000, 63,500, 66,700 | 78,100, 70,400, 75,500 | 79,900, 84,800, 82,400 |
| CPU a commit in the drain, µs | 139, 119, 116 | 98, 110, 102 | 91, 85, 91 |
| At 6,000/s: CPU a commit, µs | 261, 280, 256 | 186, 206, 187 | 172, 166, 179 |
| p50, ms | 6.2, 6.2, 5.7 | 16.7, 17.1, 16.7 | 12.2, 12.1, 12.6 |
| Worst-10-s p99, ms | 14.8, 11.5, 9.6 | 28.4, 29.6, 28.9 | 18.6, 18.8, 18.8 |
| Peak memory, MB | 1,517, 1,499, 1,468 | 1,714, 1,759, 1,643 | 1,432, 1,488, 1,472 |
| Generator's lag at p99, ms | 3.6, 1.5, 1.4 | 1.5 each | 1.5 each |
| Withheld, % | 0.0, 0.1, 0.1 | 0.1, 0.5, 0.1 | 0.7, 0.2, 0.9 |
| Checker | All clean | All clean | All clean |

By the first row's medians, the new program drains 1.17 times as fast as 83d8e9e, and 1.40 times as fast as the first. Over the whole drain that is 1.09 and 1.30. **The goal of 190,000/s is missed, and the p50 is twice the first program's.**
[Earlier runs](one-node-drain.md) on another such machine gave 98,800 to 108,200/s, or 1.41 times 83d8e9e. Whether the code or the machine made the difference was not examined.
There 83d8e9e had a p50 of 7 ms. Its own `bench.yaml` lacks the flag, with which each event waits for a poll.

## Nine nodes of 2 cores

[`nine-nodes`](cost-of-a-commit.md), whole: 28,000 hosts under TLS, 1.5 M accounts, 300 consumers, and 6,000 commits/s for 70 s after a backlog of 30,000. Frames average 5.6 KB. Its limit on the worst 10 s is 150 ms.

| | 83d8e9e | 0207232e |
|---|---|---|
| CPU a commit, µs | 2,262, 2,089, 2,155 | 1,358, 1,516, 1,345 |
| p50, ms | 224, 199, 216 | 57, 68, 57 |
| Worst-10-s p99, ms | 7,066, 746, 3,034 | **182, 202, 162** |
| The same for small hosts | 2,342, 707, 1,792 | 183, 191, 162 |
| Peak memory of a node, MB | 2,403, 2,354, 2,317 | 1,406, 1,392, 1,398 |
| Generator's lag at p99, ms | 4.2, 3.6, 3.8 | 3.6, 4.2, 3.6 |
| Withheld, % | 0.5, 0.4, 0.8 | 0.1, 1.5, 0.2 |
| Checker | **All failed,** on latency alone | **All failed,** on latency alone |

The new program takes 0.63 of the old CPU time by medians. **It missed 150 ms in every run.**

## Three nodes of 6 cores

The same scenario, with only the nodes changed.

| | 83d8e9e | 0207232e |
|---|---|---|
| CPU a commit, µs | 1,488, 1,273, 1,265 | 824, 753, 1,005 |
| p50, ms | 42, 39, 39 | 46, 44, 53 |
| Worst-10-s p99, ms | 76, 71, 69 | 90, 88, **614** |
| The same for small hosts | 74, 71, 69 | 98, 90, 598 |
| Peak memory of a node, MB | 2,492, 2,567, 2,540 | 1,853, 1,816, 1,950 |
| Generator's lag at p99, ms | 4.0, 2.8, 3.1 | 3.3, 3.0, 7.5 |
| Withheld, % | 1.6, 0.1, 0.8 | 0.5, 0.1, **32** |
| Checker | All clean | Clean, clean, **failed** on latency alone |

The failed run was late in its first 15 s, and each later 5 s had a p99 of 131 ms or less. The host is the likely cause, but its share was taken only for the whole run, which was not repeated.

**Both goals for CPU time are missed.** By medians, three nodes take 0.65 of the old, for a goal of half. Nine take 1.65 times as much as three, on another machine, for a goal of 1.4. The two clean runs' worst p99 is about 18 ms above the old median.

## `make bench` with AVX-512 IFMA

Alternately on another idle machine, both under the new simulator. Its host withheld 5% over the six runs, which were all clean.

| | 83d8e9e | 68be8aed |
|---|---|---|
| Commits/s | 120,400, 123,300, 120,500 | 127,800, 128,300, **108,600** |
| CPU a commit, µs | 66, 65, 66 | 58, 59, 68 |
| Worst-10-s p99 at 6,000/s, ms | 36, 28, 29 | 16, 17, 17 |

Here the median gains only 6%, and one run lost to the old program.

## The last checks

One run each. The product's code has not changed since 0207232e.

| Check | Commit | Verdict |
|---|---|---|
| The 176 cases that guard earlier fixes | 5d2437f4, before AC4's fix | 170 hold. `K21`, `Caveat8` and `upgrade-half-back` fail as at 83d8e9e. The fixes refuse the triggers of [`takedown-move`](positions-are-seqs.md) and both `first-seq-falls` |
| CI, with `make upgrade` | 1165d25c, 016d396a | **Failed:** see [the tests' changes](replaced-tests.md) |
| | 551f315f | Passed in 366 s |
| `make coverage` | 682b711e | 89.3% |
| `make demo` with the README's backfill, and `make test` on two cores, in a new clone | 682b711e | Both passed. 63 packages' results were cached, so the 143 s say little |
| All six of `zones/*`, at once | 551f315f | Clean, with a worst 10 s of 1.58 s. In `crossing`, 2.30 bytes crossed for each of the feed |
| `refetch-crowd`, whole | 68be8aed | Clean, within its 256 MB, at 41 ms |
| `overload` | 68be8aed | Clean, at 0.76 s |

## The drain again

`make bench` on a quiet machine without AVX-512, in turn and with one simulator. Frames had 5.0 KB, every run was clean, and the host withheld 3% or less of the time that was used.

| | Commits/s | µs each |
|---|---|---|
| 83d8e9e | 63,900, 72,500, 77,800 | 128, 114, 108 |
| dade2f9a | 96,400, 88,600, 100,400 | 87, 95, 86 |
| [`baredrain`](one-node-drain.md#the-roofline) | 119,900, 121,400, 127,600 | 64, 62, 58 |

The medians give 1.33 times the old rate, and 0.79 of the roofline.

## Checks on a starved machine

The host of this machine of 32 cores withheld a third or more of the time that was not idle. The cases that guard earlier fixes had run twice before, on another.

| Check | Commit | Verdict |
|---|---|---|
| The 176 cases | 7b98efef, at a load average of about 150 | 167 hold. Besides the six above, `K46` (H3), `one-bad-event` and `remove-two-dead` failed. In the last, two kills at once took both synced copies of 31 events, which is beyond P1. Those two then held twice |
| | 50178fb5 | 173 had ended, with only the six failing, when the machine was shut down |
| | 21dcf9d0, 8b643052 | 169 hold each time: all but the six, and `K46`. That had 2.8 s beside 2.7 for f0d6f423 |
| The soak of those cases' own rig: five nodes, 200 s, no zones | 8b643052 | Clean in 61,421 events, at a p99 of 0.78 s. [The fuller record](independent-check.md) was not repeated after dade2f9a, since its recorder was lost |
| CI | 8645beba | **Failed**, by [a test's fault](replaced-tests.md#a-secret-that-the-compressor-hid) |
| | 82a0cef5, 8b643052 | Each passed in 523 s |
| `make strangers`, `refetch` | 21dcf9d0 | **Two strangers and `refetch` [failed](refetch-and-strangers.md)** |
| `overload`, both programs at once on 16 cores each, twice; 41 to 43% withheld | 8645beba | 69 and 62 s. Small hosts had **5.8 and 4.9 s** |
| | 82a0cef5, whose window keeps its slack | 66 and 62 s. Small hosts had **3.7 and 3.0 s** |
| `bad-day`; 33% withheld | 82a0cef5 | **Failed P4, and was stopped with no verdict.** From 60 s on consumers fell behind, by 170 s after four minutes, while edges were demoted in turn |
| Its first 88 s, with a tenth of the accounts; 31% withheld | f0d6f423 | Behind from 50 s on. In the last 8 s the first consumer got 1,400 commits/s |
| The same; 45% withheld | 82a0cef5 | Behind from 30 s on, by 46 s at the end, at 5,200 commits/s |

So both programs fall behind there, and these runs do not show whether the later one is worse. **The bad day has no clean run on any program after f0d6f423.** A first such pair is void, since the whole day was still running beside it.

## What is left

- Time `make bench` against 4af9cc72 on one machine, to see whether the drain has slowed since.
