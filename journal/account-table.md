# Accounts: a file for each range, and a journal

## The problem

[Pebble behind a cache](account-state.md) stopped at 25 M rows. Beyond its cache a commit cost 204 µs against 86, and the import's writes grew as N^1.4.
The goal is 100 M accounts on 32 GiB within 1.3 times the cost at 1 M, just after a start too.

## Roofline

These are estimates. A row with a head needs about 165 bytes once its host's name and its DID's prefix are shared, so 100 M take 17 GB. That fits the machine once, and not twice.
Finding one takes a read of one cached page, about 2 µs. Writing one takes its 210 bytes once, and then the table's size for each memory-full of changes:
17 GB for 2.8 GB, or 1.3 KB a claim and 26 MB/s at 20,000 a second. An import of N rows writes the table N / 2D times, where D rows fit in memory: about twice at 100 M.

## Options

| Option | Outcome |
|---|---|
| Pebble behind a larger cache | 26 GB of slots, a scan at each start, and a sorted insert for each claim. Measured below, and kept in `experiments/accountcache` |
| The whole table in the process | Only `experiments/accounttable`. A start would read 17 GB, and a small machine would need a second way |
| Ranges as Pebble's own tables, ingested | Not built. Each read would still pass its block cache, which was most of a miss |
| Immutable files by range, which the kernel caches, and changes in memory | Chosen. One path for any memory, and the cache outlasts the process |

The journal of changes lies in Pebble, a few hundred rows to a value, in the write that has the seq and the cursor. So that step needed no new protocol.
Journal files of our own would have needed a sync before each of Pebble's flushes. `table/table.go` has the invariant.
A backup still has each account as a row of the store. A range with no file is read from there, so upgrades and restores share one migration.

## The choice

`BenchmarkMachine`, on 4 cores of a 32-core EPYC whose other cores ran the other cases and an import. Medians of three, in µs of CPU for each claim, with making and encoding it, and in brackets of wall time.
The cache is `eb50aeb5`, and the files `c382b710`.

| Accounts, memory | | Even | Zipf 0.8 | Even, after a start | Bytes written, Zipf |
|---|---|---|---|---|---:|
| 1 M, 26 GiB | Cache | 12.2 (4.6) | 10.3 (4.0) | 12.0 (4.6) | 391 |
| | Files | 7.7 (2.8) | 6.0 (2.2) | 7.7 (3.0) | 290 |
| 10 M, 26 GiB | Cache | 13.6 (4.4) | 12.3 (4.0) | 18.1 (5.4) | 693 |
| | Files | 10.1 (3.4) | 7.8 (2.8) | 7.9 (2.7) | 413 |
| 10 M, 2 GiB | Cache | 48.4 (13.4) | 33.7 (9.6) | 53.5 (15.1) | 1,300 |
| | Files | 12.7 (3.9) | 10.0 (3.0) | 10.7 (3.2) | 1,108 |

The page cache was never limited. The cost is disk: 5.9 GB against 4.6 at 10 M, for the journal. With 100 M, the benchmark had no result within its 800 s.

## The whole relay

One node of 8 cores with `--memory 26GiB`, 1,000 hosts, TLS, and the simulator's usual frames of about 5.5 KB. It imports the directory, restarts, and drains 600,000 commits of evenly spread accounts (`bench-full` with `zipf: 0.01`).
The drains had that machine to themselves, and each verdict was clean. Each import ran once, beside the benchmarks above, with no live traffic.

| Accounts | 1 M, 83d8e9e | 1 M | 10 M | 100 M |
|---|---|---|---|---|
| Drain, µs a commit | 160, 168, 168 | 168, 176, 201 | 166, 176, 178 | 193, 202, 182 |
| Import: s; CPU-s | 18; 40 | 9; 29 | 79; 300 | 784; 3,084 |
| Import: GB written; peak MB | 0.5; 620 | 0.4; 258 | 5.8; 836 | 60.4; 3,509 |

So 100 M cost 1.10 times as much as 1 M, by medians. The accounts had no heads before, so the files were half their full size, and the machine had 128 GB.
At 1 M the whole program, with all its other changes, is no cheaper than 83d8e9e. That release's import of 10 M was cut off, so it has no drain.

## What went wrong

- **The journal was not freed.** With 1 M accounts the folder grew from 0.65 to 1.39 GB in 6 M claims, at up to 755 bytes written for each. Its values now get tables of their own, and each trim asks for a compaction: 0.47 to 0.68 GB, and under 400 bytes.
- **A Go map** for the changed rows took 1.3 µs for each imported row on a loaded machine, in waits for memory. The index now fetches 64 or 256 slots at once. Its own gain was not timed.
- **That index then took 144 of 512 CPU-seconds**, since a write-back copied one into another in the order of the hashes. They are sorted by address first.
- **A replica with less memory lost changes** after it had adopted a long journal, which it trimmed from its former journal's position. A model-run review found that. A start now also refuses a journal that ends before a range's file.
- The same review saw that a large range needs more room than the disk's reserve. A sequencer without it now counts as short, so that the feed waits and expiry goes on.

## A smaller import

The import wrote 6.2 times its state, and the goal is 4. These changes were measured only together. The bytes for each identity are arithmetic.

| Change | Before | After |
|---|---:|---:|
| A page is packed: 15 bytes for a DID, and each host once. The log writes it twice | 190 | 112 |
| A row with nothing but an identity ends there: in the journal; in a file | 105; 79 | 86; 60 |
| A table that is being imported waits for six times its size in changes, and not for once that | | |

Parsing was 60% of the CPU time, so it now uses a faster JSON library and remembers the hosts of endpoints. Pages are asked for in a sliding window.

| Identities | 1 M | 10 M | 100 M, twice |
|---|---:|---:|---:|
| GB written by one voter | 0.24 | 2.8 | 32.3, 32.2 |
| Its state then, with the journal, GB | 0.10 | 0.80 | 8.1, 8.2 |
| Ratio | 2.4 | 3.6 | 4.0, 3.9 |
| The leader's CPU-s; its peak MB | 16; 385 | 176; 1,600 | 2,360 and 2,331; 4,466 |

The smaller two are one node on a busy machine. The largest is three voters and the simulator on a quiet machine of 32 cores, where it took 304 and 284 s. It was not timed again on 8 cores.
Against the 6 GB that the rows alone would take, the ratio is 5.4. Leaving out the log's echo of large records would save another sixth, and was not worth a change to what a sync promises.

## Lookups stay on the leader

At 20,000 commits/s the leader's answers to questions for identities took 0.05 of its 2.6 cores with 100 M accounts and Zipf 0.8, and 0.09 with evenly spread writers among 5 or 10 M. Encoding adds about 0.03. Each is one profile.
Followers would need the fence and would save a twentieth of the leader, so that was not built.

## A start

A voter with 100 M accounts and 4 cores took 9.0 s from listening to following, with all its files cached. Each worker parsed the whole journal for its own ranges.
It is now parsed once, while it is copied, and each range's index is sized once and filled in one go.

| Opening a journal of 2.8 GB, on 4 cores of a busy machine | s | CPU-s |
|---|---|---|
| Before | 7.4, 5.9, 5.3 | 26, 19, 18 |
| Parsed once, in an earlier run | 4.4, 4.4, 6.3 | 15, 15, 19 |
| And sized once | 3.1, 3.4, 2.8 | 10, 12, 9 |
| The same with nothing cached | 7.2, 6.7, 7.6 | 15, 12, 20 |

## Little memory

`BenchmarkMachine` with heads and evenly spread writers, once, on a busy machine. It checks that every claim chains. The figures are µs of CPU for each claim.

| Accounts, memory | Warm | After a start | With nothing cached | Bytes written |
|---|---:|---:|---:|---:|
| 1 M, 26 GiB | 10.5 | 8.3 | 9.3 | 350 to 530 |
| 10 M, 26 GiB | 13.1 | 11.7 | 19.1 | 470 to 820 |
| 10 M, 512 MiB | 22.6 | 21.0 | 31.0 | 3,900 to 5,500 |

## What is left

- Not measured: 100 M with heads, a real limit of 32 GiB, and a drain with a cold page cache at that size.
- With little memory the writes still grow as the square. Beside live traffic the import rests four fifths of the time, and was not timed.
- An import that filled all 32 cores changed the leader at least twice in its first minute. There were no live events then.
- The indexes of each host's accounts and of `listRepos` stay in Pebble, about 80 bytes an account. During a first sweep, Pebble's compactions take half a core of each voter.
- An Apply that waits for a write-back on a full disk also holds up the node's stop.
