# Speed on one machine

## The problem

An hour's backlog is 21.6 M commits. The goals on 8 cores were 60,000 commits/s in pure Go, and 90,000 at 80 µs in the release build.
Small machines in a cluster spent most of their time on fixed costs: wake-ups, system calls and fresh memory.

Profiles come from a shared 32-core Xeon VM at load averages of 30 to 90, where rates varied twofold between runs. So changes were judged on a 32-core
EPYC VM that ran nothing else, alternately, three times each, with `scenarios/bench.yaml` cut to a backlog of 400,000. Each comparison got a new VM, and one
of them had an overloaded host, so figures compare only within a table. Frames average 5.1 KB.

The first profile, in pure Go: signatures 41%, the other checks 13%, readers 8%, applying claims 5%, packing 4%, and reading back from the store 2%.
The guess that the collector was a large part was wrong: marking was under 2%.

## Fewer copies and wake-ups

These were measured together:

- **Live reads come from memory.** Of all bytes allocated, 22% were the store reading back what it had just written. It now keeps the last second's payloads, up to 64 MB.
  The reader still checks them against the order record's checksum. The price is that a live read no longer finds damage on disk; scrubbing and history reads do.
- **One `pwritev` for a record**, in place of two writes.
- **Arrivals pile up** for a quarter of the batch gap when they come close together, and a verifier takes up to 8 before another is woken.
- **Calls run on gRPC workers** that keep their stacks. This cannot show on one node, and was not measured alone.
- **A signature's table points are fetched together.** Waiting for them one by one took 5% of the whole relay.

| | Drain, commits/s | CPU a commit | CPU at 6,000/s | p50 at 6,000/s |
|---|---|---|---|---|
| `first-working` | 46,900, 60,600, 62,200 | 162, 128, 123 µs | 279, 250, 256 µs | 6.5, 5.6, 5.8 ms |
| With these, and huge pages | 65,000, 69,900, 68,200 | 119, 110, 112 µs | 205, 205, 210 µs | 6.9, 6.9, 7.0 ms |
| Without huge pages | 65,700, 68,100, 68,200 | 118, 112, 114 µs | 198, 196, 203 µs | 6.7, 6.8, 6.9 ms |
| With them, and libsecp256k1 | 64,300, 72,500, 62,500 | 120, 107, 121 µs | 226, 195, 234 µs | 7.3, 6.8, 7.2 ms |

The pile-up buys CPU with about 1 ms of latency.

**Huge pages gained nothing here**, although on the Xeon they cut page faults from 831,000 to 151,000 a run. They stay for small VMs, where a fault
is dearer. That gain is a guess, and if it does not show there they should go.

## Signatures in groups

The last row above was a surprise: libsecp256k1 was no faster, since every key of the benchmark soon has a table. So the release build had nothing to give,
and the tables had to get faster, still on gnark-crypto's field arithmetic.

A verifier holds up to 16 events. Their scalar inversions become one. Table points that need the same number of doublings can be added in affine form, at 6
multiplications in place of 11, if one inversion serves the whole group. That favours tables with more rows, so the 2 KB table went from 33 bits a row and a window of 5, to 17 and 4.
By count, a check falls from 956 multiplications to 685. No answer depends on another signature: equal and opposite points, which would put a zero into the shared product, are left to the general formula.

On the VM with the overloaded host:

| | Kept key | New key | Whole relay, CPU a commit |
|---|---|---|---|
| Pure Go, one at a time | 57, 57, 56 µs | 116, 117, 114 µs | 184, 156, 152 µs |
| Pure Go, groups | 44, 43, 43 µs | 113, 113, 112 µs | 150, 143, 139 µs |
| libsecp256k1 alone | 86, 106, 86 µs | 115, 122, 98 µs | 170, 165, 158 µs |
| libsecp256k1 for new keys, groups for kept ones | 43, 45, 42 µs | 97, 107, 95 µs | 150, 145, 147 µs |

The C library's figures are twice its usual ones, for no known reason. On the Xeon it took 44 µs for a kept key, against 29 to 32 for groups.
The release build now keeps a table from a key's fourth use, so it too relies on our point formulas. The key cache was split 32 ways in the same change, since its lock took 1.5%.

## Two spare threads

Three nodes of 2 cores each, on one machine and disk, used only about 4.3 of their 6 cores in a drain. Each has two goroutines that sit in `fdatasync`, and the likely cause
is that the runtime is slow to give their places to others. The run below raised the number of verifiers too, so it does not prove that.

| `GOMAXPROCS` | Steady drain, commits/s | CPU at 6,000/s, all nodes |
|---|---|---|
| 2 | 20,000, 20,500, 22,700 | 485, 538, 512 µs |
| 4 (chosen) | 27,000, 28,500, 28,900 | 588, 568, 544 µs |

On 8 cores and the overloaded host, 10 threads gave 31,300, 39,400 and 36,500 commits/s, against 30,400, 33,500 and 34,800.

## Profile-guided optimisation: no gain

With a profile of the same benchmark: 64,300, 60,000 and 63,400 commits/s. Without: 64,600, 61,800 and 63,600. No profile is committed.

## The rarer paths

Three small fixes came from their profiles. None was timed before and after on the quiet machine.

- **All accounts new** is the worst path for frames of the usual size. Its profile is flat: a third is the lookup, with its HTTP request and its reads of an account that is not there, and a fifth
  the new key. Growing each lookup's stack took 5%, so those goroutines are reused. It still takes four times the usual CPU.
- **200 ops.** The search for a repeated path copied every op for every other, and took 8%.
- **1 MB records** outran a 32 MB store of recent payloads, and reading them back took 12%. It now has 64 MB.

## What is missed, and what was not tried

The release build misses 90,000 commits/s and 80 µs. On this benchmark it is no faster than pure Go, and in the last comparison it was 4% slower.
The last profile has signatures at 38%, the other checks at 19%, system calls at 13% and copies at 5%. So everything but the signature costs about 60 µs, against a goal of 40.

- **Field arithmetic of our own** is still the largest gain left, and is still refused for the reason in [signatures.md](signatures.md).
- **`O_DIRECT` for extents** would spare allocating, clearing and evicting the page cache. Files would be padded to whole blocks, which changes what their size means to repair.
- **Reusing payload and block buffers** needs an owner for each, across stores, edges and consumers. Clearing memory is under 2% of the profile.
