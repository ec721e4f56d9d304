# The first working version

The tag `first-working` is commit `7fa25fb447795d08198d47d15520644d456a3202`. It is the baseline for all speed work.

`scenarios/bench.yaml` on 8 cores of a quiet 32-core AMD EPYC VM, with a mean frame of 5.1 KB. It ran alternately with `8f90783`, each with its own simulator,
and the checker was clean every time. The release build's steady load lasted 2 s in place of 20.

| | Pure Go | Release build |
|---|---|---|
| Drain, commits/s | 52,900, 67,100, 69,300 | 71,000, 60,900, 62,700 |
| The same without its first and last tenth | 58,400, 69,700, 71,700 | 72,400, 63,700, 66,400 |
| CPU a commit in the drain | 145, 114, 113 µs | 109, 125, 122 µs |
| p50 at 6,000/s | 6.1, 5.6, 5.8 ms | |
| Worst-10-s p99 at 6,000/s | 15, 9, 10 ms | |
| CPU a commit at 6,000/s | 255, 250, 253 µs | |
| Peak memory | 1.5, 1.6, 1.5 GB | 1.5 GB each |

The later commit's figures are in [docs/performance.md](../docs/performance.md), and the steps between in [single-machine.md](single-machine.md). By medians it drains 20% faster in pure Go and 25% in the release build,
and takes 23% less CPU at 6,000/s. It is 1 ms slower at p50, and takes 0.2 GB more memory.
