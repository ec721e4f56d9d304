# Pages as they are stored

## The problem

[Small pages](records-by-account.md#what-the-smaller-pages-cost) made lookups quick, and a whole backfill half as fast. A block of 1 MB had been one page, sent as it lay. It became thirty, which were decoded and compressed again. In a profile, compressing was half of a row's 3.1 µs.

## The design

A block's rows lie in columns, and the payloads are the last. A page of 2 to 64 KB of payloads now has those in a zstd frame of their own. A block is then one frame that is made of parts: its other columns, compressed anew, and each whole page's payloads as they are stored. A page with a dead row, or whose rows are interleaved with another's, is compressed again as before.

- The stored page is two ordinary frames, which release 0.8 reads too. So it needs no new version, and old pages stay as they are, and as slow.
- A page is taken over only if the block has exactly its bytes at that place.
- The parts must not depend on what precedes them. The encoder's do not, which a seeded test checks with offsets of 1, 4 and 8, also against the reference decoder. The block's checksum is of the plain bytes, so a client would get an error and no wrong record.

| Not chosen | Why |
|---|---|
| Several frames in a block | A client need only read the first |
| The stored page as one frame of parts | A mistake in joining would then be saved |
| Not decoding the payloads | It would save about a quarter, and leave the block with no checksum |

## Figures

`experiments/backfill/run.sh 12`: 12.6 M records, one node on 8 cores, and the client on 8 others. The three programs ran in turn on an EPYC of 32 cores, beside `outage-herd` on the other 16. The machine's host starved the first two programs' first runs badly, and their second ones somewhat.

| | ee316e5b | Before | After |
|---|---|---|---|
| The node's CPU for a row | 1.69, 1.40, 1.14 µs | 3.64, 3.72, 3.79 µs | 2.27, 2.10, 2.15 µs |
| Rows a second to one client | 0.9, 2.5, 3.4 M | 1.5, 1.2, 1.3 M | 1.7, 2.0, 2.0 M |
| Of that time, the plan | 0.01 s | 0.6 s | 0.8 s |
| A row as it is sent | 105.6 bytes | 105.7 | 107.4 |
| On disk | 105.6 bytes | 115.4 | 112.9 |
| The import's CPU for a row | 10.7, 8.4, 7.8 µs | 12.5, 11.4, 10.4 µs | 10.7, 10.0, 10.2 µs |

**That regains three fifths of the CPU time, and not all.** What is left is decoding many small pages, and copying the rows into a block. The plan [waits for the keeper's next file](fresh-plans.md).

## What went wrong

- At its fastest level the encoder stores a part with no repeat as it is. Beside the other columns something always repeats, and alone a page of hexadecimal text doubled. `TestALookupInABucketTakesOneRequest` found that. The payloads' frame now codes its letters in any case.
- Doing so for every frame also halved records of 300 KB of such text, with which eleven tests fill their disks. Large pages are left as they were.
