# Three scenarios that failed outside CI

At the round's end `refetch` grew from 678 to 1,100 MB, against 256 MB of allowed growth, with a worst p99 of 251 ms. `strangers/expired-cursor` had 349 ms and `strangers/hang-ups` 280 ms. The limit is 250 ms for all three.
Had the relay become worse since f0d6f423?

## Runs

Both relays ran in turn under the same simulator, with which they shared 24 cores of 32. Frames were 5.5 KB. Stolen is the host's share of the time that was not idle, over all cores.
These are all the runs, and fewer than the three each that a comparison needs.

| Scenario | Relay | Stolen | Worst 10 s p99, ms | Generator's lag, p99 in ms | Memory, MB | Verdict |
|---|---|---|---|---|---|---|
| `expired-cursor` | f0d6f423 | 18% | 29 | 2 | 273 | Clean |
| | New | 22% | 26 | 2 | 299 | Clean |
| | f0d6f423 | 61% | 992 | 33 | 295 | Failed |
| | New | 58% | 624 | 79 | 298 | Failed |
| `hang-ups` | f0d6f423 | 21% | 237; small hosts 254 | 26 | 728 | Failed |
| | New | 9% | 80 | 8 | 724 | Clean |
| | f0d6f423 | 63% | 1,376 | 180 | 734 | Failed |
| | New | 63% | 1,030 | 323 | 682 | Failed |
| `refetch` | New | 17% | 52 | 3 | 655 to 1,036 | Failed on memory |
| | f0d6f423 | 31% | 157 | 42 | 685 to 1,025 | Failed on memory |
| | New, with three heap profiles | 62% | 998 | 553 | 730 to 1,024 | Failed on both |

## Latency

It follows the stolen share in both relays, and these runs show no regression. The 349 ms of `expired-cursor` fell in the first 10 s, and its strangers begin at 15 s.

## Memory

The growth is the relay's, and f0d6f423 has it too: 340 MB, against 422, 381 and 294 MB. So few runs cannot tell whether it has become somewhat larger.

- **Not the export.** In the first failing run it was fetched from 22 to 30 s, and memory rose by about 40 MB.
- **Not the spacing of collections**, the first guess. A lone node does not use it.
- **A step of about 200 MB at 35 to 50 s**, in both relays, while the heap before a collection went only from about 550 to 560-640 MB. That fits the first rewriting, whose file is built [outside the heap](window.md#the-memory-of-rewriting). This is inferred: that mapping was not measured.
- **A slow rise of the live heap**, which the collector doubles. Between 18 and 85 s it was 61 MB: 31 under `lanes.(*Curve).verify`, 16 in the store's aligned buffers and 14 in triage's cache.

So the baseline, before 20 s, seems to be taken before the node is warm.
Not tried: writing a segment's file out as it is built. It is now verified whole before it is kept, so that is no small change.

### What grows

With a repository of 1 MB the node still grew from 660 to 1,000 MB. That run had its mappings read every 5 s, and heap profiles at 17 and 85 s, on a shared machine.

| | MB | Its bound |
|---|---:|---|
| The file of a segment, outside the heap, from the first rewriting on | 82 | One segment |
| Tables of busy keys, for the vector code | 34 | 46 MB |
| Ingest's cache of identities | 14 | 64 MB |
| Rewriting's zstd encoders and read buffers | 24 | One for each core |
| Garbage: the collector lets the heap double | 85 | The live heap |
| Heap that is free, and not yet returned | 40 | |
| Changed accounts and the database, outside the heap | 20 | Their shares of `--memory` |

That is about 300 of the 340 MB. So nothing was seen to leak, and none of it is the export's. The test was wrong: it took its baseline at 20 s, before the first rewriting at 35 to 45 s.
Its gap now begins at 60 s, and it allows 128 MB in place of 256, and 1,300 MB in all. With the 2 GB repository the node then grew from 935 to 1,019 MB, in one run. The relay was not changed.

A collector's target of 50% would save about 150 MB of the whole, by arithmetic, and a third of that of the growth. It would also double the collections, so it was not tried.
`refetch-crowd` begins its gap at 40 s, within that step, and was not run again.
