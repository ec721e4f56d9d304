# Signatures in vector lanes

Combs and a cache of keys came later: see [one-node-drain.md](one-node-drain.md).

## The problem

With millions of accounts, most keys miss the cache, and such a k256 check took 66 to 84 µs: more than the whole budget of 40 µs a commit.
[signatures.md](signatures.md) had refused arithmetic of our own, because a rare carry bug could admit a forgery.

## Figures

`go test ./internal/atproto/sig -bench Verify -cpu 1`, in groups of 16, on one thread of an AMD EPYC (Zen 5) at a load of 27 to 42. Single runs.

| µs a signature | Go | With libsecp256k1 | Vector lanes |
|---|---|---|---|
| k256, new key | 66 | 47 | 7.5 |
| k256, busy key | 24 | 31 (the same code; the difference is noise) | 7.5 |
| P-256 | 57-61 | the same | 9.6 |

The vector figure includes decompressing the key, so there is no cache. A pass costs the same for one signature as for eight, which is about one scalar check of a new key. So it is used for any number.

## Decisions

- **Montgomery's form for both curves.** k256's prime has a cheaper special reduction, about 62 multiply-adds against 70. But in signed 52-bit limbs both primes are
  "a small negative limb, and then limbs that are not negative", so one generator serves both. P-256 was the slowest path in the benchmarks, and came almost free.
- **Signed limbs.** A subtraction needs no bias for each limb. The generator adds the fewest multiples of the prime that keep the top limb from going below zero, and it
  folds the top limb only where its range demands it.
- **One invariant.** Every element in memory has four limbs under 2^52 and a top one under 2^50. Each routine assumes that of its inputs and proves it of its outputs, so the proof needs no knowledge of the calling code.
- **Odd signed digits.** No digit is zero, so no lane needs a mask for "add nothing", or a point at infinity to start from. Halves of a split scalar are made odd by the choice of the rounding, which costs two bits and no addition.
- **No special cases in the formulas.** Equal or opposite points give Z = 0, and Z stays 0 through every later step. One test at the end sends the lane to the scalar code.
  Someone who crafts such signatures gets the old cost, and no more.
- **Jacobian table entries.** An affine table would save about 300 of 2,650 multiplications, or 0.8 µs, by count. The cheap way to get one works only for k256. It was not built.

## The worry about carries

The generator carries a range for every register, and panics where a lane could wrap or a multiplier would drop bits. Its tests plant seven such mistakes.
That proves the absence of overflow, not that the formulas are right. For those, every routine is compared with `math/big` on operands at the bounds, and whole checks with two libraries for each curve.

Bugs were then planted in the assembly, one at a time. Each of the 624 carries was dropped, and the test of the routines caught all 624. So it did for 150 dropped high halves, drawn at random.

Three earlier kinds of planted bug survived, and each turned out to change nothing:

- A mask left out, on a value that only a multiplier reads. The multiplier ignores those bits. That kind was removed.
- A carry that could only be zero. The generator now omits it.
- A shift by 63 in place of 52, on a carry that is only ever 0 or -1. The planted bug now gives zero.

## How many back ends

The aim was at most two for k256. Three remain in the source: the vector code, the Go code with its tables, and libsecp256k1 in `make release`.
The scalar path also had to be no slower than before, and by the table above each of the two scalar ones wins a case: the library by 19 µs on a new key, and the tables by about 15 µs on a busy one.
Dropping either would slow a release on arm64 and on older x86, which are the cheap machines. Speed there was kept, and the count was missed.

## Repeating the checks

```sh
go generate ./internal/atproto/sig/lanes                         # after a change to the generator
go test ./internal/atproto/sig/lanes -run Planted -plant 20
go test ./internal/atproto/sig/lanes -fuzz FuzzVerify
GODEBUG=cpu.avx512f=off go test -tags libsecp256k1 ./internal/atproto/...   # needs libsecp256k1-dev
```
