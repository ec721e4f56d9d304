# A full window in a bucket

## The problem

Four [goals for size](three-sizes.md) were met on stores, and missed or not shown in a bucket.

All figures are from `experiments/window`, with a stand-in bucket 30 ms away and without TLS to it. **The relay, the bucket and the consumers shared four cores of a busy machine,** so the times are upper bounds.
"Before" is `8fe2c949`. Each figure is one run, unless a cell has more. Nothing ran against Amazon.

## A quiet redaction

| Segments | 2,000 | 63,000 | 250,000 |
|---|---|---|---|
| Before, s | 4, [earlier](three-sizes.md#many-segments) | 11, earlier | 36.2, 37.3, 36.6 |
| After | 3.9, 3.9, 4.1 | 4.7, 4.9, 4.9 | **6.2, 7.4, 6.6** |

| Change | What it gains at 250,000 |
|---|---|
| The wide lists speak for the carriers that they span. The store still answers for each carrier, so the leader's rules are the same | About 600 reads in place of 7,800, and 64 at once in place of 16. That was 15 s by arithmetic |
| The leader names every 960th segment, and the store lists those ranges side by side, also for versions | With the first, 7.7 and 8.7 s |
| Names are parsed without `Sscanf` | 1.4 s of the profile |

What a listing leaves out counts as erased, so a server is not trusted with `start-after`. Each range is read up to the first name of the next, and if any two do not join, the listing is read in one piece.
The ranges of a server that does not sort would join and still leave names out, so a name that is out of order does the same. Only a fake has shown that.
A page takes the SDK 17 ms to parse, so that now happens in a slot, where 32 at once cannot delay live events.

**What is left is the listing's XML:** 17 µs an object, or 4.4 CPU-s. To list only where the state has retired something would end that. But a copy's objects, and those that were put back, can be anywhere, and [W10](bugs/bug-W10-erased-bytes-return.md) is about what nobody expected.

## A hundred busy accounts

Their million events lie 570 KB apart, so each is a request. A minute needs 17,000 a second, with over 500 under way.

| Option | Why it lost |
|---|---|
| Read through the gaps | To get down to 300,000 requests takes about 190 GB |
| Copies by account in the carriers | 12% of the window, against an index of 2% |
| Several ranges in a request | S3 has none |
| An HTTP client of our own | Perhaps a third less CPU, and proxies, certificates and redirects would be ours |

- **A read's first try goes around the SDK's middleware,** with its signer and its client. The SDK shows the URL once, and takes over at any failure. SeaweedFS accepts those signatures.
- **The pace is found, not fixed.** It begins at the old 1,000 a second for each core, and rises to 6,000 while the bucket refuses nothing and the process uses under 70% of its cores.
- **The connections come from the budget of open files:** 256 as before, and up to 1,024 from what nothing else can use. An edge with a limit of 20,000 gets 682. A node that also ingests stays at 256 there, or 8,500 reads a second.

A full window would take 570 GB. So the thin one was read by an edge that is edited never to join two reads.

| | Events | Seconds | A second | The edge's µs for each |
|---|---:|---:|---:|---:|
| Before | 96,626 | 25.7 | 3,760 | 404 |
| After | 1,008,761 | **64.1**, 78.4 | 15,700 | 120 |
| After, if the bucket refuses beyond 5,500 a second | 160,485 | 41.8 | 3,840, and 1.8% are refused | 236 |

682 connections allow 46 s. The rest is the rise of the pace, the pause between rounds, and here the shared cores.
**Amazon promises 5,500 a second, which is 182 s at best,** and charges for each request. So where it takes more, a stranger's replays could cost six times as much an hour as before on four cores, and more on more.
A second reading bounded that: reads above the old pace now come from what was saved of it, up to ten minutes' worth. In the pace's model, an hour of endless demand on four cores took 24,000 reads a second before, and takes under 4,740. Later hours take 4,000.
The run above uses under half of what is saved, by arithmetic. A lower ceiling lost, since it would slow that run. A flag lost, since the default must be safe. A block's proofs now count as a request too.
At Amazon's list price of $0.40 a million, 5,000 a second are $7.20 an hour for each edge. **Scans, backfills and the bytes sent have no such bound.**

**A wrong guess** was that the SDK was four fifths of a read, and that 20,000 would still take a quarter of the cores. They take half, which is why the pace also goes by the cores.

## A hundred replays of a rare collection

They get 207 M messages, three quarters of them `#identity`. Inflating, hashing, writing JSON, encrypting and sending take about 1.1 µs each in the profile, which would be a minute of four cores.

| | Before | After |
|---|---|---|
| 20 replays of 6 M messages, three times in turn: the edge's CPU-s | 25.3, 26.5, 18.8 | 19.4, 15.3, 13.6 |
| 100 over 72 hours, with every message checked: s; CPU-s | | **269, 273**; 585, 628 |

Three changes were not timed apart. In the profile before, reading an `#identity` field by field took 8%, two allocations for each event 6%, and sorting them 5%. The later build also lets the collector use spare memory, so the edge took 1.9 GB.
No other part was above 7%. To get nearer, replays would have to share renderings, which for these is 1.2 GB, and so a disk.

Live consumers were tried with `crowds/replays.yaml` cut down to 400 replays and 1,000 commits/s. In the four windows of 5 s with replays, the p99 was 97, 47, 46 and 51 ms, against 59, 46, 46 and 47 before. **That run does not reach the higher pace, and the full one was not made.**

## An account in every segment

The store that patches an archived segment now uploads the file from memory. Six segments of 70 MB made four nodes write **420 MB, where they wrote 2,717**, in 7.8 CPU-s against 15.4.

- The draft's upload is first noted in the old segment's row, as if it were a retired file's. So if the draft is given up, it is plugged or named like any other.
- A draft's object is no garbage, and an erasure's last sweep waits for each store's erasing as for its archiving.
- Only a process that has found the archive whole may do it, and only if the draft has no event that the old file lacks.
- After any failure the file goes to the stores, as before.

It is still a whole file down and up, since an object cannot be edited. The [other options](three-sizes.md#an-account-in-every-segment) stand.

## What is left

- Time the busy accounts on four cores of their own, and beside live consumers.
- Try the pace on a real bucket. It learns of a limit only by being refused, and a store's lease shares that limit.
