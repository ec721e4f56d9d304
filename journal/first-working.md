# The first working version

The tag `first-working` is commit `7fa25fb447795d08198d47d15520644d456a3202`. It is the baseline for all speed work.

`scenarios/bench.yaml` on 8 cores of a quiet 32-core AMD EPYC VM, with a mean frame of 5.1 KB. It ran alternately with `a624732`, each with its own simulator,
and the checker was clean every time. The release build's steady load lasted 2 s in place of 20.

| | Pure Go | Release build |
|---|---|---|
| Drain, commits/s | 53,500, 63,000, 63,200 | 58,400, 69,000, 62,800 |
| The same without its first and last tenth | 58,800, 65,400, 66,500 | 59,100, 71,200, 65,300 |
| CPU a commit in the drain | 144, 120, 122 µs | 133, 112, 123 µs |
| p50 at 6,000/s | 6.2, 6.0, 6.2 ms | |
| Worst-10-s p99 at 6,000/s | 14.7, 12.7, 10.6 ms | |
| CPU a commit at 6,000/s | 262, 262, 268 µs | |
| Peak memory | 1.5 GB each | 1.6, 1.4, 1.5 GB |

The later commit's figures are in [first-release-runs.md](first-release-runs.md), and the steps between in [single-machine.md](single-machine.md). By medians it drains 20% faster in pure Go and 16% in the release build,
and takes 23% less CPU at 6,000/s. It is 0.7 ms slower at p50, and takes 0.2 GB more memory.

The same comparison with `8f90783`, on another such VM, gave these drains:

| | Pure Go | Release build |
|---|---|---|
| `first-working` | 52,900, 67,100, 69,300 | 71,000, 60,900, 62,700 |
| `8f90783` | 81,100, 75,600, 80,700 | 83,700, 78,600, 73,600 |
