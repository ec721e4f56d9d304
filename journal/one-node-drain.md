# One node's drain

## The problem

The goal on 8 cores is 190,000 commits/s in `make bench`, or 42 µs of CPU each, and 150,000 in `make bench-full`. **Both are missed.** Frames average 5.0 KB.

**Quiet machines come in two kinds under one name.** Both say "AMD EPYC", and one has no AVX-512. The fifth release drains 74,000 to 81,000/s on that kind, so [the 82,100 and 74,500](one-beat.md#on-a-quiet-machine) were probably taken without vector code. Print `grep -c avx512ifma /proc/cpuinfo` with every figure.

A quiet machine of 32 cores **without AVX-512**, alternately, all clean. The new program is 4af9cc72 with timers on its batches, and the load after the drain was cut to 3 s.

| `make bench` | 83d8e9e | Now |
|---|---|---|
| Commits/s | 75,000, 70,300, 87,000 | 98,800, 105,900, 108,200 |
| CPU a commit, µs | 113, 115, 96 | 85, 79, 79 |
| p50 and p99 at 6,000/s, ms | 7 and 11 to 14 | 12 to 13 and 18 to 19, as since the beat |
| Peak memory, MB | 1,646, 1,762, 1,675 | 1,622, 1,588, 1,577 |

`bench-full` gave 53,800/s at 143 µs there, in one run, with frames of 5.6 KB. The old program was not run.

**No quiet machine with AVX-512 was to be had.** On a busy one, other work took one or two of the 8 cores and part of the disk. There 9c14d0a9 gave 81,200/s at 90 µs under `perf`. The new program gave 83,600 and 97,100/s at 62 and 63 µs without `perf`, which adds 5 to 10.

`scenarios/paths/` had lacked `--plc-unlimited` since that became needed. It was added, and [taken out again](replaced-tests.md#up-to-198720ae). Without it one host drains at 13,000/s, which is about one window of 48 MB for each poll of the directory.
Cut to a fifth on three busy cores, and still without it, their CPU fell from 9c14d0a9's by 6% for large records, 9% for many ops, 22% for new accounts, 5% for one host and 34% for P-256, in one run each. Their rates there were noise.

## The budget

`perf` on a whole drain with 8 cores of a busy Zen 5, one run each, in µs a commit. "After" has the combs, the parser and the loop's changes, but not the later steps. Floors are rough sums of [the primitives](roofline.md), with warm caches, unless they say otherwise.

| Part | 9c14d0a9 | After | Floor |
|---|---:|---:|---|
| Reading sockets, and copying frames out | 6.8 | 6.4 | 1 |
| Parsing, and the readers' accounts | 6.2 | 4.8 | Not timed |
| Blocks and trees | 19.4 | 16.4 | 3.1 in the SHA-256 kernel, by this profile |
| Signatures | 11.6 | 7.3 | 2.5 in point arithmetic, by this profile |
| Ingest's loop, one goroutine | 5.4 | 3.4 | Not timed |
| Packing, one goroutine | 5.0 | 4.2 | 0.5 for a copy and a checksum |
| The store's checksum, writes and syncs | 3.5 | 3.3 | The same, and the disk's calls |
| Raft, applying and the account table | 6.4 | 5.9 | Not timed |
| Assembling and writing to the consumer | 5.5 | 5.5 | 1 |
| Looking up 20,000 new accounts | 8.3 | 6.6 | Not timed |
| The collector, stacks and the scheduler | 6.6 | 6.5 | |
| The rest | 4.9 | 4.2 | |
| **Sum** | **89.6** | **74.6** | |

Rows that were not touched moved by up to a quarter too, which is the noise. The simulator took under 1.5 cores after the first seconds, and was not the limit.

The limit moved three times. A patch that was not kept timed each batch from the queue to its packing, its sync and its receipt.

1. **The loop.** Since [the beat](one-beat.md) it waited up to 4 ms in each beat of 4 ms for quiet hosts to be read, and the verifiers had 2.5 ms of work in hand. Items waited 50 to 80 ms for their checks, and 20 after the change.
2. **The store.** Each batch of 2 MB was a direct write of its own, which waited for the disk and then for a core. Batches spent 45 ms there, at 500 MB/s.
3. **CPU**, spread thin. The goal needs 950 MB/s of the disk. Quiet machines gave 1.4 to 2.7 GB/s, and the busy one 0.8 to 1.1.

## Each change's own gain

Micro-benchmarks ran on the busy machine, once each. For hashing, parsing and the field, old and new shared one core at the same time, so that they shared its noise.

| Change | Before, µs | After | Its cost |
|---|---:|---:|---|
| **Combs in the vector code**, with a table kept for each busy key: a k256 check | 8.6 | 4.6 | A new key takes 10.8, not 9.2. Up to 46 MB |
| The same on P-256 | 11.4 | 5.3 | A new key takes 12.5, not 11.1 |
| **k256's field in assembly**, without AVX-512: multiplying and subtracting | 23.8 | 14.4 | Carries of our own |
| **Two SHA-256 chains side by side**, without AVX-512: the kernels | 9.9 | 7.6 | 0.5 more in copies, and about 1.5 less in the library |
| The sixteen-lane kernel pads for itself: with its copies | 5.1 | 4.9 | |
| A commit in the usual order is scanned once: cutting CBOR | 1.05 | 0.55 | A second reader, fuzzed against the first |
| The loop fetches items ahead, and readers hash their DIDs | 5.4 | 3.3 | |

These were not measured apart: records that come during a sync are written together; groups have 64 checks, not 32; trees are walked 32 at a time, which showed no gain in a profile with Zen 5's larger cache; a socket's read keeps its core; and routine sweeps slow down twentyfold while the node is behind. Sweeps had 5 of 80 µs in a small `bench-full`, before their reads of the table.

**The comb** writes a multiplier as five rows of plus and minus one. A key's 16 sums take 104 doublings, and then each check needs 25 and not 125. So one path serves new and kept keys, and the generator shares the doublings. A table names its key and curve, and is not used for another, so the cache cannot cause a wrong answer.

**The field.** [Signatures](signatures.md) had refused arithmetic of our own. This is one routine with no branch and no rare case, whose argument is in its comment, and it keeps the library's form. The test compares it with the library on a million pairs whose words, or whose product's, sit at the carries.

**One step was a bug.** To spare a hash, a CAR's blocks were placed by their digest alone. But one digest can stand under many codecs, and such a frame of 2 MB took 4 s, not 41 ms, ahead of its signature. A model-run review found it, and unusual links are hashed whole again (36d80be3).

## What gained nothing

On the quiet machine without AVX-512, before the field and the pairs, three runs each. All but the first and last had a window of 96 MB.

| Option | Commits/s |
|---|---|
| None | 86,200, 83,400, 85,300 |
| A window of 96 MB, not 48, for 250 MB more memory | 85,500, 78,500, 92,300 |
| Huge pages under the heap | 87,600, 90,200, 86,600 |
| A profile-guided build, from a profile with vector code | 84,000, 83,100, 86,000 |
| 16 threads, not 10 | 80,400, 85,500, 77,800 |
| 6 slots in the work gate, not 8 | 79,600, 84,400, 83,600 |

The last two halved a batch's time in the store and the sequencer, so most of that is waiting for a thread. With the final code, two runs each, the larger window gave 101,500 and 115,100, and six verifiers 107,200 and 103,200. Neither was kept.

## The roofline

`experiments/baredrain` only reads, verifies, checksums, syncs and sends a scenario's commits, on 8 cores. It uses the relay's verifier, so it bounds the design around that code, and says nothing of a better verifier.

| Commits/s, and µs each | Bare | The relay, steady | Goal |
|---|---|---|---|
| `bench`, quiet, no AVX-512, in turn | 123,900, 123,400, 120,900; 61 to 62 | 83,800, 92,100, 93,600; 91 to 105 | 190,000 |
| `bench-full`, the same machine | 70,900, 74,400, 72,100; 99 to 106 | Not run again: 53,800 above, on another | 150,000 |
| `bench`, busy, with AVX-512, once | 167,900; 29 | 127,300; 58 | 190,000 |

The bare runs had 400,000 commits of 5.0 KB, or 150,000 of 5.6 KB, so more of their keys were new than in the benchmarks. That lowers the roofline, most for `bench-full`. The quiet host withheld under 0.5%.

**Without AVX-512 both goals lie above the roofline,** and `bench` is within 1.3 to 1.5 times of it. Verifying alone takes 54 µs, or 83 to 89. With AVX-512 the relay takes twice the bare CPU time, and the bare program used only 5 of its 8 cores, for a reason that was not found.
In a profiled drain there, the simulator took 1 to 2 of its 24 cores after the first 2 s, and the relay 7 of its 8.
A window of 96 MB gave 115,200/s there, and with a collector at 250% too, 129,900 for twice the memory. Neither was kept.

**Has the drain slowed since 4af9cc72?** Not in parsing and verifying: by Cachegrind, a frame of `BenchmarkFrame/1op/whole` takes 824,773 instructions there and 824,706 at 5bd92e85, without vector or SHA instructions. The machine has no counters for a whole relay, and the two were still not timed in turn.

## A backlog of many accounts

`bench-tune` has 3 million accounts, mostly new keys, and TLS. These are from `perf` on 500,000 of its commits of 5.6 KB, with 3 cores of a busy Intel Emerald Rapids that has AVX-512. That machine's speed varied by a fifth, so each run is scaled by a part that did not change, the signatures' main loop. There was one run for each column, and the last three rows gained from other work too.

| µs a commit | 787c185b | After |
|---|---:|---:|
| Walking, editing and hashing trees | 14.9 | 12.6 |
| Signatures, of which new keys' tables | 13.2, 6.4 | 12.6, 5.9 |
| Hashing blocks, and the commit | 4.9 | 4.8 |
| Reading rows | 4.7 | 3.4 |
| Writing rows back, applying, and Pebble | 6.6 | Not changed |
| Sockets, TLS and parsing | 9.9 | Not changed |
| Ingest's loop | 3.3 | Not changed |
| The store, the edge's checksum, and TLS to consumers | 6.8 | Not changed |
| Packing | 3.5 | 3.4 |
| Assembling | 2.8 | 2.0 |
| New hosts' first sweeps | 2.4 | 1.9 |
| **All, with the rest** | **84** | **77** |

**No part is large.** Outside the verifier, a frame is passed over nine times, each for about 0.6 µs, which is what one core takes to fetch it. Three of those are checksums.

| Change | Its own gain | Its cost |
|---|---|---|
| **A tree is one text, with offsets for pointers.** A node's new CID is written straight into its parent's block. Entries are scanned without calls, and short keys are hashed unsorted | With the next, 8 to 11% of a frame's checks without its signature, and 1.5% without AVX-512. None for 200 ops, or for exports | Each block is copied |
| **A lane of SHA-256 takes the next node once its own has ended.** Before, each level of the trees waited for its longest node | 3.0 µs in the kernel became 1.9, and 0.3 in the library | 64 trees in the cache, not 32 |
| **New keys' tables are made for 64 at a time**, with one inversion, and their square roots take turns | 7% of a new key's check on k256, and 3% on P-256 | 200 KB a verifier |
| **The table keeps the rows that queries have just read**, under their file's id, so none can be stale | The second read fell from 1.7 µs to 0.5, and the first rose by 0.3 | Up to 8 MB |
| A payload's memory is not cleared | 0.1 µs or less: the copy now waits for the memory instead | |

The percentages are of old and new sharing one core at the same time. The old tree code was kept beside the new for a differential test, which agreed on 51,000 partial and damaged trees with their edits, and on 1.3 million fuzzed nodes.

I expected the trees to take half as long. They gained a sixth: the time was never in the pointers, but in some 55 entries and 8 nodes that each take a little.

### Whole drains

**No quiet machine was free, so these are from the same busy one, on 3 cores, and prove little.** The three programs ran in turn, with one simulator, and every check of the relays was clean. `bench-tune` was cut to 500,000 commits. The new program has others' changes of that hour too.

| Thousands of commits/s; µs each | 787c185b | b1fb7d48 | `baredrain` |
|---|---|---|---|
| `bench`, 5.0 KB | 54.6, 36.9, 42.6; 60, 78, 69 | 50.9, 40.2, 56.5; 64, 75, 56 | 79.6, 64.5, 86.6; 30, 33, 29 |
| `bench-tune`, 5.6 KB | 25.7, 28.4, 23.6; 98, 106, 110 | 32.1, 31.4, 34.5; 92, 98, 87 | 62.4, 40.8, 50.5; 41, 56, 46 |

`bench`'s change is within the noise. Side by side on the same cores, before rows were kept, it was 60.1 against 58.0 µs, once. By the medians the relay's rate is within 1.6 times of the bare one on both, and its CPU time is 2.1 and 2.0 times that. **Both goals are still missed:** they allow 42 and 53 µs.

### Not kept

The first two ran `make bench`, cut to 400,000 commits, beside the plain program on the same three cores, twice.

| Option | µs a commit, with and without | Why not |
|---|---|---|
| Huge pages under the heap | 61.8 and 66.5; 63.3 and 66.6 | By the profile, up to half of that is the heap's first growth. Where Linux gives them only on advice, it also compacts memory during the fault, and that stall was not measured. A machine set to `always` has the gain already |
| A profile-guided build | 63.5 and 64.0; 61.0 and 62.6 | Every package is compiled twice |
| Starting sweeps more slowly in a backlog | Not built; at most 3 | Only new hosts are swept at once, so it would suit the scenario and no real restart |
| No comb for a key that is seen once | Not built; 0.8 by counting products | A second path through the signatures |

## What is left

- Time `make bench`, `bench-full` and the paths on a quiet machine with AVX-512.
- Hashing an edited node could begin at its first changed block, if the state after each block were kept: about 0.8 µs, by counting.
- A lookup costs about 200 µs, or 7 a commit in `make bench`: two goroutines, two more for HTTP, a chain of contexts, three reads of the account and a log entry of its own.
- Three passes over a frame would go if the store wrote from the payload's own memory, and the edge framed it there. Both need another format.
