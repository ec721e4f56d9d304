# The hot path after vector signatures

## The problem

The goals on 8 cores were 190,000 commits/s at 40 µs, and 120 µs a commit at 6,000/s. **Both were missed.** No quiet machine with AVX-512 was to be had,
so the figures below come from a 32-core Zen 5 VM at load averages of 15 to 47, where the relay ran up to twice as slowly as its micro-benchmarks. Frames average 5.6 KB.

The first profile of a drain (`perf`, 2 cores, TLS, 1 M known accounts) had:

| Part | Share |
|---|---|
| The kernel clearing fresh pages: payloads, blocks, a needless copy, and the page cache | 19% |
| Signatures | 13% |
| The other checks, of which SHA-256 was over a third | 22% |
| Reading and parsing | 9% |
| The sequencer | 8% |

The guess that a frame's trip to a store in the same process went through gRPC was wrong: local calls pass pointers.

## What was changed

- **SHA-256 in sixteen lanes** (`atproto/hashes`). A commit has about 50 short messages to hash: blocks, keys, and the edited nodes. One at a time, each waits for the
  processor's own instructions. In lanes, 35 bytes take 36 ns against 86, and 400 bytes 110 ns against 324. Blocks are hashed across a group of commits, keys across a tree,
  and nodes across the group, one level at a time. All but the signature fell from 23.8 to 14.9 µs in `BenchmarkFrame`, which now checks 32 frames together.
  The one library with such code, minio/sha256-simd, hands each message to a server goroutine, so the kernel is generated here. It was not timed against that.
- **Large records go around the page cache.** A write of 512 KB or more is copied to an aligned buffer and written with `O_DIRECT`. Its ragged ends go through the cache,
  so the format is unchanged. Appending fell from 7.6% of a drain to 2.4%.
- **Two consumers of `0/2` and `1/2` are the whole feed.** The store had been copying every payload to leave nothing out: 5.6%.
- **Arrivals come in rounds.** The loop takes them once for each batch, or when 512 KB have piled up, and the batch closes when they are verified.
  Before, it took them four times as often, in groups too small for the lanes.
- **Prefetching** frames, account rows and the generator's points. Those three waits for memory were 7% of a drain. They are now under 2%, and the prefetching takes 2.4%.
- **An absent account is cached.** A new account was sought in Pebble three times, at about 13% of that path. Made-up DIDs can now take cache slots, within the cache's size.
- **The heap no longer asks for huge pages.** The account cache still does.

## Figures

Drains on 4 cores, alternately, with the checker clean. "Before" is `02ba350`, which has the vector signatures, and "after" is `d0e827d`, or for the first pair the commit before it.

| | Before | After |
|---|---|---|
| 250,000 commits from 1 M known accounts, TLS: CPU a commit | 121, 97, 106 µs | 102, 86, 74 µs |
| The same: commits/s | 35,200, 44,400, 41,200 | 42,100, 48,000, 56,900 |
| Then 6,000/s for 4 s: CPU a commit | 302, 218, 241 µs | 281, 274, 230 µs |
| The same: p50 | 8.1, 7.0, 7.1 ms | not noted, 7.0, 6.9 ms |
| The same: p99 | 28, 14, 13 ms | not noted, 15, 63 ms |
| All accounts new, one run | 14,500/s at 326 µs | 16,100/s at 279 µs |
| P-256, one run | 37,100/s at 113 µs | 45,800/s at 102 µs |
| 1 MB records, one run | 726/s at 9.0 ms | 741/s at 5.9 ms |

`scenarios/bench-full.yaml` on 8 cores, with 4 for the simulator, in this order and all clean:

| | Commits/s | CPU a commit | CPU at 6,000/s | p50, p99 |
|---|---|---|---|---|
| After | 101,900 | 74 µs | 272 µs | 6.6, 12.7 ms |
| Before | 87,900 | 88 µs | 329 µs | 7.3, 14.2 ms |
| After | 114,100 | 67 µs | 286 µs | 6.3, 17.2 ms |
| After, with `GODEBUG=cpu.avx512f=off` | 62,100 | 127 µs | 281 µs | 7.1, 13.2 ms |

The relay used 7.6 of its 8 cores, so neither the disk nor the simulator was the limit. Each drain ended before any segment was due.
So the drain gained about a fifth, and **the cost at 6,000/s changed by no more than the noise**.

A quiet Zen 3, which has no AVX-512, ran `make bench-tune` on 8 cores:

| | Commits/s | CPU a commit | CPU at 6,000/s | p50, p99 |
|---|---|---|---|---|
| `33520e3`, without TLS | 53,900 | 145 µs | 255 µs | 7.6, 12.6 ms |
| `d0e827d`, with TLS | 54,200, 49,400 | 148, 161 µs | 328, 324 µs | 7.5, 14.8 and 7.4, 14.3 ms |

Both benchmarks at first lost their oldest commits, since the simulated hosts keep only three quarters of `replay_memory`.

## A second pass

A new profile, with 15 M accounts, found no large cost to remove. Clearing fresh memory was under 2% and the collector 1.5%, so payloads and blocks are still not reused:
that would risk a wrong byte for little. Pebble already has no log and no compression. Shares below are of a drain's profile, since whole runs vary by more than any one step.

| Step | Before | After |
|---|---|---|
| A node that changes only in a child's CID is copied and patched, and a commit's blocks are found by hash, not sorted: trees and blocks | 27.6% | 24.6% |
| A backlog's P-256 signatures are gathered into eights, and a multiplier's digits need no branch: signatures | 16.8% | 14.1% |
| The account cache takes no lock between two prefetches, and prefetches before it sets rows too | 3.7% | 1.0% |

The first two rows' "before" is from 3 M accounts. Transposing SHA-256 sums in the kernel gained about 1% of the checks, which is within the noise.

`bench-full` with 400 hosts, on 8 cores with 4 for the simulator, alternately, at load averages of 12 to 19, all clean. "After" is `9782b33`:

| | Commits/s | CPU a commit |
|---|---|---|
| Before | 107,300, 104,300, 103,400 | 68.3, 71.0, 72.6 µs |
| After | 111,300, 113,300, 100,800 | 65.8, 65.0, 71.4 µs |
| After, `bench-segments`, one run at a load average of 32 | 104,500 | 73.3 µs |

So this pass gained about 5% of CPU. In the last row rewriting took only 6% of the drain's CPU and went on after it, so that row is not the cost of rewriting every commit.

These were tried once each, gained nothing, and were dropped:

- Syncing the state after 64 MB of entries, not 16. Compactions stayed at 3%, and the larger memtable made inserts slower. An aged store may differ.
- A backlog window of 20 MB, not 48, or batches of 768 KB, not 2 MB, to keep frames in the processor's cache.
- Prefetching a whole group's events, and decoding nodes in place.
- klauspost/crc32, whose CRC-32C runs at the standard library's 18.6 GB/s.

Hashing only the keys next to an edit was not tried, since it would accept trees that are refused today.
A probe of the store's pattern of writes and syncs gave 1.6 to 2.0 GB/s, with or without reserving the file first; 190,000 commits/s need 1.06 GB/s.
One drain, just after an import had been copied, used only 5.4 cores and gave 85,000/s.

## What is left

A drain's profile is flat: trees 18%, signatures 14%, blocks 7%, reading and parsing under TLS 15%, the sequencer and Pebble 13%, ingest's loop 5%, writing to consumers 5%, packing 4%.
No stage that runs on one goroutine has over 5%, so none should limit 8 cores.
With 15 M accounts, Pebble's compactions take 3 to 7% of the drain, and 13% of the seconds at 6,000/s that follow it.

At 6,000/s the Go scheduler takes 18%, readers 14% and the two syncs 9%. Each frame wakes a thread, which reads its socket twice. Reading all sockets once a round
from one goroutine would avoid most of that, and was not tried. Nor was a coder for tree nodes in segments.

## The final figures

`make bench-full` at b2b1887 and 33520e3, alternately, on the idle Zen 5 machine. The table is in `docs/performance.md`: 98,900 to 113,600 commits/s at 65 to 76 µs under TLS,
against 57,700 to 58,800 at 135 µs without TLS. So the drain is 1.7 to 1.95 times as fast, and the goal of 190,000 at 40 µs is missed. Without the vector paths it is 62,600 at 127 µs,
so nearly all of the gain is theirs, and the rest paid for TLS. At 6,000/s a commit costs 317 to 365 µs, as before, against a goal of 120. The disk was not the limit: it took 1.8 GB/s of direct writes, and the drain wrote 0.6.

Backlogs of 1 MB records were slower in their one pair of runs, 1,020/s against 1,200. The cause was not sought.

On a processor without AVX-512, `make bench` was slower than at 33520e3 in all three pairs: medians of 65,800 against 75,500 commits/s, and 122 against 112 µs. The new program's runs also waited longer for their host's cores,
and its quieter runs on another such machine gave 68,400 to 75,500. So there is no gain on those processors, and a loss of up to a tenth is not ruled out.
