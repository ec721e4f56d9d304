# The window's index

Pages were [made smaller later](small-pages.md), which has the newer figures.

## The problem

A filtered replay paid for what it skipped: 6.6 µs and 325 bytes an event, or 2.9 CPU-hours and 505 GB for one rare collection over 72 hours.
Segments knew only their accounts' shard keys, one segment at a time. On three edges, thousands of such replays made live consumers 46 s late.

Sizes here are for 72 hours at 6,000 events a second: 1,555 M events in 63,000 segments. **[x]** marks arithmetic.

## The roofline

| A replay of 72 hours | What it cannot avoid |
|---|---|
| A collection of 1 M events | Those, **and 3 M `#identity` and `#account`**, which every such filter passes. At 3 µs to decode, render and encrypt each, 12 CPU-s |
| 100 accounts | 10,000 events in 10,000 places, so 10,000 reads |
| Any, from a bucket | A request costs the client 0.25 ms, and Amazon takes 5,500 a second for a prefix. One for each segment is 11 s, and for 100 replays 10 minutes |

So the number of reads must not follow the number of segments, and rare events must lie together across segments.

## What was built

    index | shard keys | each block's records, in pages | each block's proofs | own guide | carried guide

- **A page** is 48 KB of the records' text, or about 60 events, and decodes alone to frames without proofs.
- **A guide** has a table of seqs by account, one by subject, and an entry for each *topic*, which is a collection or a kind. A rare topic's events are *copied* into pages of its own. A middling one's are listed by seq. One with over a sixth of the events is left to the scan.
- **Every 64th segment carries** the merged guide of the 64 before it. The copies are joined as they are.
- **Each carrier also has a wide list:** one sixteenth of the accounts, over the last 16 carriers. They take the sixteenths in turn. So one account takes 62 look-ups for 72 hours, and no file is large.
- **A replay** plans a *leg* of up to 8,192 segments from the guides, and then reads and renders it in *rounds* of 256 KB to 8 MB. Its blocks are its own, and go through the same renderer and the same filter as any other.
- **Rounds take turns,** and share a room in memory. A consumer that stalls loses its round and makes it again, so it holds no turn.
- **The last minute is scanned,** since a crowd that returns shares that.
- **A time cursor** is still a binary search, but an edge keeps the leader's answers for 10 s, and the times of the blocks that it has read.

### Why "nothing here" is true

- Guides name events by seq. A seq's event never changes but by redaction, which keeps its account and only removes topics and subjects.
- A redacted event becomes an `#account`. Until it is erased, a filter that wants those also looks up the redacted accounts.
- Erasure searches a carrier's table of accounts as it does the shard keys, and writes the carrier again. A source that is not erased yet is read and redacted in memory, so the order does not matter. Wide lists have only accounts, which the takedowns keep.
- An edge uses no list of segments from before the last erasure.
- A guide does not cover a segment with lost events, which may return. The leader lists no segment for which an orphan stands in.
- An event with over 1,024 subjects, one that cannot be read, and topics beyond a segment's 1,024th go under `*`, which every search takes.
- Whatever cannot be read falls back: from a carried guide to the own ones, and from those to the scan, which alone calls an event lost.

### A model-run review

It read the guides, narrow replays, erasure by guides and patches, trusted links, each zone's own copy, and the recount of a store's files.

**One find: a collection's name outlived its erasure.** A guide only names a common collection, so a patch could not tell that its last event had gone. Three accounts with 40 events each, erased in turn, left the name in the file, and with 10 each did not. A patch now gives way to a whole rewrite if it takes an event from such a collection and finds no other in the blocks that it decodes. `TestTheNameOfACollectionIsErasedWithItsLastAccount` failed before.

No false "nothing here" was found. Two stories on whole nodes, in `test/regress/stores/guides_test.go`, passed 10 seeds each:

- Three zones, power cuts with jumps, erasures at random moments and partial expiry. Then 30 filters must equal a scan, and no store may hold an erased byte.
- A segment is lost before or after its carrier is written, and is given up for an erasure. Filters get the notice.

Restores, mixed formats, trusted links and the recount were only read. No story on whole nodes is long enough for a full turn of the wide lists.

## Options

The design on paper, in [record-formats.md](record-formats.md), had rows moved into pages by collection, and index files of their own.

| Option | Why it lost |
|---|---|
| Rows moved out of their blocks | The whole feed would read 4 MB for its first block and hold that for each laggard. One damaged page would lose blocks all over its segment. Rows would need a second renderer and a second redaction. Copies of the rare 4% cost 10 bytes an event instead |
| Index files, with rows in Raft | Copies, zones, scrubbing, expiry, uploads, sweeps, restores and unknown files would each need a second case. Inside a segment they need none |
| Postings of page offsets | They save a read for each hit, but go stale with every erasure |
| One upper tier of 64 | 100 accounts would take 98,000 reads [x] |
| Subjects in the wide lists | An erased like would have to be sought in 16 more carriers. So 100 subjects do take those 98,000 reads |
| Hashing a frame's blocks side by side | Slower than one by one: 14.6% of the profile against 9.4%. Nine blocks of unequal length leave most lanes idle |

What pages cost, for 24,700 simulated frames and for the 150 real ones, in bytes of records an event:

| Text in a page | Events | Simulated | Real | Decoding, µs an event, on a busy machine |
|---|---:|---:|---:|---:|
| A whole block, as in format 2 | 385 | 276 | 296 | 1.2 |
| 4 KB | 6 | 366 | 361 | 2.2 |
| 8 KB | 12 | 337 | 335 | 1.7 |
| 16 KB | 23 | 317 | 319 | 1.4 |
| **48 KB** | 63 | 298 | 304 | 1.4 |

A store reads 16 KB at least, so smaller pages would save it nothing. No dictionary was tried.
Own guides take 21 bytes an event and carried ones 22, which is **1.5%** of the window. Pages add 0.3 to 0.8%.

## Results

On a quiet machine of 32 cores, with `experiments/window`: one real edge of 4 cores, cold and under TLS.
The leader, the store and the bucket are a stand-in that answers from the page cache, the bucket after 30 ms and without TLS. Every message's seq and account were checked.
Four such runs shared the machine, on cores of their own. Each figure is one run, unless it is a range of three.

A *thin* window has the real number of segments and of wanted events, and little else:

| From the bucket | 3 hours | 24 hours | 72 hours | Reads, at 72 hours | Read; sent |
|---|---:|---:|---:|---:|---|
| A rare collection: 1 M commits, 3 M `#identity` | 1.4 s | 7.7 s | **23.7 to 24.0 s** | 5,213 | 394 MB; 1,164 MB |
| 100 accounts: 10,478 events | 0.7 s | 2.7 s | **7.1 to 7.2 s** | 21,571 | 169 MB; 5 MB |
| One account | | | 1.7 s | 402 | 1 MB |
| 100 of the first, each at its own place | | | **277 s**, in 613 MB | 334,534 | 21 GB; 59 GB |
| 100 of the second | | | **174 s**, in 320 MB | 692,056 | 9.3 GB; 283 MB |

From the store the first two took 11.1 and 18.1 s, and the last 63 s. The 18.1 s had only 5.6 s of CPU, and its wait is not explained.
The 174 s are the pace of 4,000 requests a second. The 277 s are 4.5 µs for each of 205 M messages, three quarters of them `#identity`.

A window with every event shows what the thin one hides, which is the size of the tables:

| Reads from the bucket | 1.7 M events | 6.8 M | 27 M | 72 hours [x] |
|---|---:|---:|---:|---:|
| A rare collection | 25 | 78 | 115, in 0.7 s | under 6,600 |
| 100 accounts | 92 | 346 | 998, in 0.6 s | under 57,000, or 14 s |
| 100 subjects | 99 | 386 | 1,422, in 1.2 s | 81,000, or 20 s, besides the `#identity` events |

Over those 27 M events a collection of 0.7% took 2.1 s, which is **two minutes** for 72 hours [x]. Posts, at 10%, passed a million events a second, and read 4.1 times their answer.

| µs an event, for 24,700 frames of 5.5 KB; three runs in turn | Format 2 | Format 3 |
|---|---:|---:|
| Writing | 18.6 to 19.6 | 15.1 to 15.7 |
| Reading with proofs | 7.9 to 8.2 | **8.4 to 8.6** |
| Reading records | 1.32 to 1.38 | **1.43 to 1.45** |

Pages and guides made writing 2 to 3 µs dearer on a busy machine. A rewrite now hashes each block only when it reads the file back, which more than repays that. Merging for a carrier is not in these figures.
Reading a stored commit by its fixed layout went after 20% of a replay's profile; its own gain was not timed.

### Misses

- **Forty heavy laggards got 327,000 to 346,000 events/s** in all, against 500,000. That is 10 µs an event. In an earlier profile rendering had 58%, decoding 17%, and writing renderings to disk that nobody read again 11%. What they add to live latency was not measured.
- **3,000 narrow replays took the live p99 to 392 ms** for the worst 10 s, against 250, so `scenarios/crowds/replays.yaml` fails. That was one run, with the replays beginning at 100 s. Only the 5 s in which all 3,000 connected were over the limit, and the generator's worst lag was 148 ms. Afterwards no 5 s passed 136 ms. All had caught up in 31 s, in 1.3 GB, with every message right.
- **Accounts read 34 times their answer,** not three.
- **Decoding is 5% dearer.**

## Wrong guesses

- The encoder's table of recent hashes needs no clearing to be deterministic, so that was dropped for the pages' sake. A full table then made every link compare itself with a random hash, for 8% of the profile. Each slot now has a byte of its hash.
- "A row that fails within a second of being listed has not merely moved" was the first test for damage. A round that takes longer to reach the damage would never have learnt of it. Two failures, with a listing between, now decide.
- Turns for rounds were expected to protect the live feed. With 3,000 replays it fell 35 s behind all the same, because they all scanned the last minute at once, outside any gate. Scans now take turns too.
- A place that was encoded as an array was expected to be left out when zero. The library sends it all the same, which killed the last release's voters in a rolling upgrade. `make upgrade` found it.

## Details that left the manual

Segments hold their own index, by account, subject and collection, and every 64th also holds a joint one for those before it. It takes about 1.8% of the window and needs no upkeep. It has copies of rare events, which outlive them by up to 64 segments or a tenth of the retention, whichever is less. A redaction erases those too.

## What is left

- Find what holds up live consumers while thousands connect and begin: handshakes, time cursors or first rounds.
- For heavy laggards, keep no rendering on disk that no other reader is near, and hash subjects only if a filter asks.
- Segments of formats 1 and 2 are scanned, also for a filter of accounts, which used their shard keys before.
- A filter with accounts goes by those alone, however rare its collections.
