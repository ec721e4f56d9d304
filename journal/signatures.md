# Checking signatures

All figures: a shared 32-core Xeon VM, Go 1.26. The first two tables were taken while it was idle, one run of 300 ms each.
The later ones ran beside other jobs (load average 14 to 25), so compare only within a table.

Checking in groups came later, and changed the kept key's table and the release build: see [single-machine.md](single-machine.md).
All of this is now the scalar path: see [vector-signatures.md](vector-signatures.md).

## The problem

A k256 check is most of a commit's cost, and Go's standard library lacks the curve. On 8 cores, 60,000 commits/s leaves
133 µs a commit and 90,000 leaves 89 µs. Traffic is Zipf over millions of accounts, so some keys repeat often and most rarely.

## Libraries as they come

| | Verify | Decompress the key | Add two points |
| --- | --- | --- | --- |
| decred 4.4.1 | 142 µs | 13 µs | 735 ns |
| secp256k1-voi | 92 µs | 13 µs | 338 ns |
| gnark-crypto 0.22 (the multiplication alone) | 98 µs | 6.4 µs | 371 ns |
| libsecp256k1 0.2.0, through cgo | 34 µs | 5.4 µs | |
| P-256, standard library | 74 µs | 8.2 µs | |

## Tables for the default build

gnark-crypto exposes its field elements and the endomorphism's scalar split, which the tables need; voi's field is internal.
A table holds odd multiples of the key in several rows, and each extra row spares doublings. With 512 keys in turn, and
gnark's own point formulas:

| Bits a row, window | Bytes | Build | Verify |
| --- | --- | --- | --- |
| 130, 5 (chosen for a new key) | 512 | 16 µs | 68 µs |
| 65, 5 | 1,024 | 38 µs | 50 µs |
| 33, 4 | 1,024 | 46 µs | 45 µs |
| 33, 5 (chosen for a kept key) | 2,048 | 58 µs | 41 µs |
| 17, 5 | 4,096 | 88 µs | 40 µs |
| 11, 7 | 24,576 | 340 µs | 39 µs |
| 11, 8 | 49,152 | 596 µs | 36 µs |

Counting point operations predicted about 25 µs for the large tables, and a third cache level for the busiest keys was
planned. They gain 5 µs for 24 times the memory, so it was dropped.

Building the 2 KB table and using it once costs 15 µs more than a plain check, and each later use saves 43 µs. So a key is
kept from its second valid signature on. Forgeries and keys seen once never enter the cache.

Textbook point formulas, with half the field additions of gnark's, gave this in three alternating rounds (best of six each):

| | Kept key | New key |
| --- | --- | --- |
| gnark's formulas | 43, 48, 49 µs | 88, 103, 92 µs |
| Textbook formulas (chosen) | 39, 38, 43 µs | 76, 76, 84 µs |

## The result

400,000 signatures, Zipf over 15 million accounts, from an empty cache, with 32 goroutines on 8 cores. voi and the default
build alternated; the C library ran just after.

| | CPU for each signature, three runs | Signatures/s |
| --- | --- | --- |
| voi, decompressing each key | 150, 132, 105 µs | 53,000-75,000 |
| Default build | 89, 89, 79 µs | 89,000-98,000 |
| libsecp256k1, with parsed keys cached | 49, 51, 48 µs | 153,000-161,000 |

On one core the default build took 66 µs and the C library 43-54 µs. With so many accounts, new keys dominate the cost.

## Not taken

- **Field arithmetic of our own.** A multiplication that uses the special form of this prime took 13.7 ns in plain Go, against
  26.9 ns for gnark's general Montgomery code. It is the largest gain left in the default build. But a carry bug there would
  show on rare inputs only, which an attacker can choose and random tests do not find. Operators who need the speed have libsecp256k1.
- **Tables in the release build.** Our kept-key path is no faster than the C library. That library's only public way to sum
  points, `secp256k1_ec_pubkey_combine`, took 19 µs for 64 of them, and a check needs about 70 from a table of some 50 KB a key.
  By arithmetic that saves 10 µs for the top thousand keys, under 5 µs on average.
- **Tables for P-256.** Its check costs about as much as a new k256 key, and the reference PDS makes k256 keys.

## How the backends are checked

Both pass the protocol's vectors, a differential test against indigo, and signatures built backwards for the cases that
random ones never reach: x = r + n, infinity, and both sides of the low-S limit. The table code is also compared with voi on
scalars chosen to hit carries and equal points. Once, outside the suite, both backends gave the right answer for the 181
Wycheproof secp256k1/SHA-256 cases whose DER parses (164 valid), with S made low.
