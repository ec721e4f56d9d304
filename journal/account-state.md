# Account state: Pebble holds it, and a preloaded table answers for it

[Files by range](account-table.md) have replaced this design.

## The problem
Each claim reads and writes one of 15 M accounts. The goal is 200,000 claims/s from a cold start, which is when the backlog comes, and the same code must run on
2 cores and 4 GB. The first version (Pebble, CBOR rows, a two-generation map with parallel prefetch) did 26,000/s cold. On 2-core VMs at 6,000/s it took 27% of each voter's CPU.

## Method
```sh
GOGC=150 GOMAXPROCS=8 go test ./internal/sequencer/state -run '^$' -bench Machine -benchtime 3000000x
```
The real state machine, 15 M accounts (3.0 GB on disk) and 30,000 hosts. Each claim is made, encoded, decoded and applied, and must get a seq. Batches hold 400 claims, and an Apply up to 32 batches.
*Small* is one batch of 15 for each Apply. *Query* first asks for each account, as ingest does. *Cold* reopens the machine with its files dropped from the page cache. Zipf's exponent is 0.8.
CPU is the whole process's, with compactions, the preload and 1 to 2 µs of making the claim.

The machine was a 32-core Xeon VM shared with other work, at load averages of 30 to 150, with `GOMAXPROCS` in place of reserved cores. A random memory access cost about 1 µs there.
Most figures are single runs, so trust only large differences. The VM's host may cache the disk, which would flatter *cold*.

## What was tried
Claims/s and CPU µs for each claim, with 8 threads, over 0.5 to 3 M claims:

| | Warm, uniform | Small | Cold |
|---|---|---|---|
| The first version | 50 k, 68 | 14 k, 97 | 26 k, 109 (Zipf) |
| Packed rows and claims, sorted reads through one iterator, fastcache of 192 MB | 80 k, 55 | 17 k, 75 | 60 k, 63 (uniform) |
| Every account preloaded outside the heap, indexed by Go maps | 139 k, 20 | 51 k, 30 | 54 k, 68 (uniform) |
| The same, indexed by buckets of one cache line, in DID order; fewer compactions | 235 k, 14 | | 137 k, 35 (uniform) |
| Many entries in one write | | 85 k, 18 | |

- **Reflection was not the main cost.** A Pebble read cost about 30 µs with its file in the page cache, most of it in allocating, caching and evicting the block. Only not reading helps.
- **Sorted reads through one iterator** were no clear gain over `Get` (52 against 58 µs; 46 against 53), and were dropped.
- **fastcache** appends each write to a ring, so its size follows writes and not accounts. Grown to hold everything, it would take gigabytes on a relay with few accounts.
- **A Go map of 15 M entries** cost 3 µs a lookup here, and the preload 117 s of CPU. DIDs are hashes already, so buckets can keep their order and a scan fills them in sequence: 54 s.
- **Blocks of 16 KB** instead of 4: 22 against 29 µs cold, and 44 against 47 µs on a small node that misses its cache.
- **More parallel reads made things worse.** With up to 64 for each query, a small node did 13,000/s cold, starved its preload and reached 2.6 GB. With 8 a core in all: 38,000/s and 1.5 GB.
- **Write-back.** A small Apply stored about two rows a claim, each a walk through a cold skiplist. A write now gathers up to 2,048 accounts, and ends early when something reads the store itself.

## The alternative: a table alone
`experiments/accounttable` takes 0.8 µs a claim on one core (load 156), for the lookup and chain check only. It needs 3.15 GB with no variable fields, starts cold in 2.3 s, and writes all
3.15 GB for each checkpoint, in 5.4 s. It is the faster one. But it does not fit a 4 GB node, and it would still need a store for listings in order, marks, parked commits and order records.

## The choice
Both: Pebble is the state, and a table of a sixth of memory (at most 6 GiB) is its cache, filled by a scan at each start. A machine of 32 GB holds every account, and one of 4 GB holds 2.7 M and reads the rest.

| Case | 8 threads, all accounts cached | 2 threads, the cache of a 4 GB node |
|---|---|---|
| Warm, Zipf | 257 k, 18 | 43 k, 43 |
| Warm, uniform | 195 k, 17 | 32 k, 57 |
| Warm, Zipf, small | 85 k, 33 | 22 k, 56 |
| Cold, Zipf, first 6 M claims | 195 k and 216 k, 20 | |
| Cold, Zipf, with queries | 156 k, 23 (first 6 M) | 35 to 38 k, 42 to 46 (first 1.2 M) |
| Cold, first 3 M claims, after 12 M others (load 75 to 88) | 94 to 100 k, 37 to 40 | |
| Open; preload | 0.1 to 0.7 s; 5 to 8 s | 0.1 to 0.4 s; 4 to 6 s |
| Peak memory of the process | 5.1 GB | 1.3 to 1.5 GB |

Only the rows with queries and the small node's memory and preload were measured with the bound on parallel reads. The small node's page cache was not limited, so a real one waits for its disk more.

## What is still missed
- 200,000/s cold was reached in one run of two on a freshly restored store, and not on an aged one or with queries. It has not been measured on a quiet machine.
- A claim costs 14 to 33 µs here, not a few. About a quarter is compaction at first, and more later: over 21 M claims Pebble wrote 1.8 KB a claim, a third as much as the frame itself.
  Flushing busy accounts less often, or keeping heads apart from identities, would be next.
- An account whose DID and row pass 245 bytes, as one with a long note of trouble does, is always read from Pebble.
