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

| µs an event, for 24,700 frames of 5.5 KB; three runs in turn on a quiet machine | Before | After |
|---|---:|---:|
| Writing | 16.2 to 19.6 | 14.7 to 15.7 |
| Reading with proofs | 9.4 to 11.5 | 8.2 to 8.6 |
| Reading records | 1.40 to 1.48 | 1.25 to 1.58 |

On nine machines at 20,000 commits/s, rewriting and its copies took 113 µs a commit before and **96** after, by one profile of 8 s and one of 6. That is hardly above the noise, and the changes were not timed apart.
Eight stores had each written 186 to 189 MB, and the leader's none. The oldest unwritten event was 19 s old, and 22 s after the loss of a zone.
About two fifths of the cost are the other two [zones' own copies](zones.md), which save dearer traffic. Clearing fresh pages is 8%, and no other part is over a quarter.

## Replays on real nodes

With `experiments/window`: a leader with a store, and a cold edge of 4 cores under TLS, with the files in memory. The bucket is a stand-in, 30 ms away.
Several such runs shared a machine of 32 cores, on cores of their own, and its host took about a quarter of their time. Each figure is one run.

| A thin window, seconds from the store | 3 hours | 24 hours | 72 hours | From the bucket; requests |
|---|---:|---:|---:|---:|
| A rare collection: 1 M commits, 3 M `#identity` | 0.6 | 2.7 | **7.0** | 15.8; 4,240 |
| 100 accounts: 10,576 events | 0.1 | 0.4 | **1.0** | 4.6; 11,985, where it made 21,571 |
| 100 accounts with 1 M events | | | **6.0** | |

| A full window of 52 M events, or 2.4 hours, from the store | Seconds | Sent, MB | Pages read | Copies and tables read |
|---|---:|---:|---:|---:|
| A rare collection | 0.45 | 39 | | 21 |
| A collection of 0.7% | 1.7 | 217 | | 113 |
| 100 accounts | 0.16 | 0.19 | 0.47 | 34 |
| 100 busy accounts | 0.47 | 18.3 | 44.8 | 33 |
| 100 subjects, with the `#identity` events | 0.51 | 21.5 | 0.43 | 77 |

So accounts read **2.4 times** their answer, and the index. A disk still reads 4 KB for each. Guides and locators take 51 bytes an event, or 1.8%.
The collection of 0.7% would take 50 s for 72 hours, by arithmetic, and is then 14 M messages at 8 µs.
Over 8 M events, 70 random filters of accounts, subjects and collections gave the very bytes of an unfiltered scan.

These ran on a busy machine, with all processes on the same 4 cores:

| From the bucket | Seconds | Requests | The edge's CPU-s | 72 hours, by arithmetic |
|---|---:|---:|---:|---|
| 100 replays of 100 accounts, 24 thin hours | 54 | 197,744 | 85 | 162 s. Full tables add about 80 |
| 100 of the rare collection, 24 thin hours | 125 | 103,737 | 247 | 376 s so, and 185 s of four cores |
| 100 busy accounts, 8 M events | 1.7 | 5,386 | 2.4 | **250 s** |

**The last misses the minute.** Its million events lie 570 KB apart, so each is a request, and an edge of 4 cores makes 4,000 a second. Reading through the gaps would take 500 GB, and a copy of the records by account 12% of the window.

## What is left

- Time the crowds over 72 hours, and the scan over the largest window, on a quiet machine. That run was cut short.
- Subjects have no hints, so each of their events is two requests. An account's event on the whole feed still costs a block.
- A store sends 16 KB or more for each 4 KB page of a table.
- Keep the memory of one segment for the next, and pack the base 32 of DIDs and links in records.
