# What edges and stores cost a commit

## The problem

At ee316e5b three nodes spent 197 of their 458 µs a commit on segments, renderings and writes to consumers, against a floor of about 100. A profile of `scenarios/cost/three-mixed.yaml` showed where.

## What each change gains

These are from a busy machine (Intel, AVX-512), so shares count for more than times.

| Change | Before | After |
|---|---|---|
| Records are deflated by `linkflate`, with the block as context: µs; bytes | 8.1, 11.4, 11.7; 218 | 3.0, 3.5, 2.9; 221 |
| The same, each alone | 6.5, 7.6, 6.5; 363 | 5.0, 4.3, 4.9; 359 |
| A segment's hashes are computed in lanes: µs to read an event with its proof | 13.8, 12.8, 12.3 | 11.0, 9.9, 9.8 |
| The writer fetches a node's slots ahead: its links' time over that of the hashes in the same profile | 2.2 | 1.5 |
| A block that edges share is summed once, not twice | 0.8% | Half, by arithmetic |

A ping now goes out in its write's own turn, where it cost a parked consumer a goroutine. A write that cannot wait no longer tells the scheduler. Neither was timed.

**Deflate.** The library builds a Huffman code for each message. A fitted one must be sent with each, so its header counts: the fit gives neighbouring symbols one length wherever that shortens the whole. With codes for all 256 bytes a record took 230 bytes. A second table for plain ASCII brought that to 221.
Testing a slot's word before its distance spares a branch that no processor can guess. The tables are fitted to 75 recorded events and judged on the other 75. On simulated traffic the bytes sent were the same to 0.2%.

**Lanes.** A tree's nodes wait for each other's hashes, so the decoder now takes 128 KB of frames at once. Its first version dropped those on meeting a page that was cut short. Hints end inside a page on purpose, so each hit then cost three reads in place of one, which a test counts.
Skipping the hashes when a new segment is read back would save more. They are what proves that it can replace its extents, so they stay.

## Filing only for laggards lost

Filing only the plain records of the live feed took the cost of filing from 2.5% of three nodes' CPU to 0.6%, in profiles on two machines. A laggard's compressed form was then made when it came, which the cheaper deflate seemed to allow.

`scenarios/crowds/forty-late.yaml` has forty consumers join up to 80 s behind, beside 260 live ones at 6,000 commits/s. Three runs each in turn, on 18 cores of a quiet machine of 32 (AMD EPYC), with data in memory. All were clean.

| | ee316e5b, which files every form | 79d1045a, which does not |
|---|---|---|
| The live p99 of the 5 s before, ms | 70, 43, 43 | 46, 43, 43 |
| Of the worst 5 s after | 162, 71, 54 | 103, 114, 126 |
| The slowest laggard of deflated records, s | 14.9, 12.0, 10.8 | 14.5, 14.3, 14.5 |
| Of the deflated whole feed | 33.7, 29.3, 27.6 | 31.2, 29.9, 30.6 |
| The largest node's rise, MB | 24, 77, 4 | 564, 751, 703 |

The host withheld 29 core-seconds from the first old run. **So every form is filed again,** as [before](parked-consumers.md): laggards must not slow the live consumers, and that is worth 2% of the CPU. It is one condition in `cache/reader.go`.
The programs differ in more than that, and the scenario was not run after the change back. Filing a form only while it has a laggard would not help the first to come.

**Laggards six hours behind were not run.** They would be beyond the files on most disks, and so probably nearer the second column, which misses the goal of 20 ms more.

## What is left

In a profile after the changes to deflate and the hashes, as shares of three nodes' CPU:

| | Share | Why it stays |
|---|---:|---|
| Writing to consumers | 8.3% | 4.1 are the kernel, which on loopback also receives, and 2.3 AES. Of its two copies one is inside `crypto/tls`, and the other saves seven system calls in eight |
| Deflate | 6.7% | Mostly frames, at about 200 matches each |
| Writing a segment | 5.6% | 2.4 are zstd, mostly for pages of four events |
| Reading it back | 2.1% | |
| zstd for consumers | 2.1% | A fitted code might halve it, and would need an encoder of our own |
| JSON, on each edge | 1.9% | |

Fewer writes would need a longer pause than one beat, which every consumer would feel.

## Lines

With [the order of writes](oldest-first.md) and [shared reads](shared-reads.md), about 970 lines were added outside tests, and 460 deleted.
