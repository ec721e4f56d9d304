# Small pages, and what rewriting costs

## The problem

With [the first index](window-index.md), an account's event cost a page of 63 events: 34 times its answer, against a goal of 3.
Its figures came from stand-in stores. And on nine machines at 20,000 commits/s, rewriting took about 9% of all CPU, much of it on the leader.

## Pages of four events

A message has about 530 bytes, so a page may have 1.6 KB. These are bytes and µs an event for the 150 real frames, on a busy machine. The dictionary was the first 30 of them.

| Records | Events a page | Bytes | Compress | Inflate |
|---|---:|---:|---:|---:|
| zstd, as before | 60 | 302 | 2.2 | 0.6 |
| zstd | 4 | 394 | 5.3 | 1.4 |
| zstd with a dictionary | 4 | 320 | 7.0 | 1.7 |
| **The same without a code for letters** | 4 | 344 | 2.6 | 0.4 |
| S2 with a dictionary | 4 | 370 | 1.3 | 0.3 |

The product's dictionary is written by hand and knows no dates, so it gives **361**, which is 2% of the window more than before.
A codec of our own for DIDs, revs and dates came to about 330 on paper, and was not built.

Six thousand pages are too many for a guide's head. So a file has a *locator*, with a fixed entry for every fourth event, and a segment's row is enough to find the entry.
A store sends just the bytes that are asked for, and so cannot check them. None of this is trusted: a hit counts only once its own seq has come out of a page with a good checksum, and is otherwise read from its block.
That one rule covers damage, jumps inside a file, and stale hints.

**A wrong guess** was that two requests a hit would cost a bucket no more than before. Replays had shared the guides' heads, and share no entries: 100 replays of 100 accounts would have made 1.2 M requests, where they made 0.7 M.
So the carried tables of accounts now have a *hint* of each event's page, for 8 bytes an event. Offsets in postings had lost before because they go stale, which the rule above makes harmless.

## Tree nodes

A node's entries are now written by their structure, with the timestamp that ends each key in five bits a letter, outside the compressor.

| Bytes an event, all told | Before | With small pages and nodes |
|---|---:|---:|
| 150 real frames | 2,938 | 2,891 |
| 24,700 simulated | 2,838 | **2,935** |

Simulated accounts repeat their nodes within a block more often, which zstd used to find.

## Rewriting

- Idle stores take new segments in turn, and the leader's only if no other is idle. Before, whoever asked first got one. The leader still makes its own copy of a third of them.
- A segment is written in direct steps of 2 MB, not in pages of 16 KB through the cache. Reads for copies and segments go around the cache too.
- Postings are dealt into bins before they are sorted, and the file is built in huge pages.
- A carried guide that could not be made is tried again, one every 20 s. That opened a hole: an erasure could clear the carrier, which then got a guide with the account's events. The search now waits at a segment that is being replaced.
