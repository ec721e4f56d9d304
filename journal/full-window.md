# A window of 250,000 segments

## The problem

Reports were [already changes](plans-by-changes.md), but the leader still walked the window: for each status, for each store's ask for an upload, and every second while a store was lost. A quiet redaction read the shard keys of every segment, and took 58 s with 63,000. An account that was in every segment had each decoded and encoded whole, at 60 MB/s, and those drafts took the places of rewriting's.

## Sums and lists

Extents that are whole just where they belong differ only in their set of stores, and nine stores have 84 such sets. The catalog counts them by *kind*, and lists the few others singly. The census, the zones' survey and the planner go by kinds. The planner takes 4 GiB of each kind that needs copies. Segments have running sums, and four lists: on the stores, archived, doubted and carriers.

| `BenchmarkWindow`, segments | 2,000 | 63,000 | 250,000 |
|---|---:|---:|---:|
| Status and census, µs | 11 | 7 | 12 |
| A plan for a lost store, ms | 0.4 | 0.2 | 0.4 |
| The state's memory, MB | 1.5 | 57 | 228 |

A store's recount made every extent unsettled, so one failed report at that moment would have meant 50 s until the next. It now reviews only the files that have changed.

## A quiet redaction

An erasure first consults each [carried guide](window-index.md), which takes two reads for 64 segments. Whatever the guides do not clear is searched as before, so a missing or damaged one costs only time. The wide lists would save another factor of 16, but 3,900 look-ups are already about a second.

A patched build cut a segment for each event, and the real program then ran on those as one node, with its files in memory and a fake bucket on loopback. So the counts are real, and the bytes are not. One run each, on a busy machine.

| Segments | 2,004 | 250,528 |
|---|---:|---:|
| Start, s; RSS, MB | 0.2; 77 | 3.5; 825 |
| Status, ms; idle cores | 3; 0.14 | 2; 0.09 |
| A quiet account erased, s; CPU-s | 3.5; 0.4 | 3.5; 1.3 |
| The same in a bucket, s | | 14 |
| All expire at once: until the files are gone; the objects, s | | 71; 32 |
| The slowest status meanwhile, ms | | 12 |

A redaction just after new events waits for those to be rewritten, at either size: 25 and 30 s. In a bucket it also waits for one whole listing, which does grow with the window.

## An account in every segment

`Writer.Patch` decodes only the blocks that hold the account, and copies the bytes of the others. It patches the own guide too: the replaced events leave the lists and the copies, a collection's name goes with its last event, and the notices become copies. Only the new blocks are read back. Any fault, or notices that are not rare, fall back to the walk, which alone calls an event lost.

| `BenchmarkErasure`, 25,000 real frames; blocks with the account | 1 | 8 | all |
|---|---:|---:|---:|
| Written anew, ms | 900 | 948 | 749 |
| Patched, ms | 58 | 176 | 754 |

So the CPU follows the blocks, and **the bytes do not**: a file never changes, so each is read once and written three times. At 500 MB/s, 4.5 TB take 2.5 h by arithmetic, against 13 to 21 h. Writing in place would break every mend, and a bucket cannot do it. Stores now [amend their copies](amended-copies.md).

Rewriting now counts only its own drafts, and erasure pauses while the stores owe 512 MB each of fresh copies. That has a test of the decisions, and no run under load.

## A lost store

Every store that has room is given copies, and a test keeps five of them four fifths busy from bounded plans. For one store's rate, `BenchmarkRefill` has three stores on one disk. Its roofline is `dd` copying a file on that disk with direct I/O. Others used the disk too.

| MB/s, for so many MiB | 400 | 800 | 1,400 |
|---|---:|---:|---:|
| `dd` | 539 | 630 | 670 |
| Three menders, as before | 487 | 358 | 441 |
| **Six, of which three write** | 460 | 475 | 491 |
| Six, all writing | 625 | 527 | 476 |

The chosen one has 73 to 85%, and leaves the queue before a live sync as long as it was. Its gain is hardly above the noise.

**A wrong guess.** `dd` with a sync for each 4 MB ran at a quarter of its rate, so a mend was made to sync only every 32 MB. That gave 404 to 451 MB/s against 369 to 446, and was taken out.

## What is left

- A refill and a wide erasure on separate machines, under load. Nothing measures what a disk has to spare.
- A store uploads one segment at a time. Each new leader sends it its whole plan once.
- While an erasure has segments left, the leader counts them every second.
- A redaction of so many accounts that a guide lists over 256 events has that run searched segment by segment.
