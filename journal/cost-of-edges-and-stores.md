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
| Only plain records of the live feed are filed: share of three nodes' CPU, on two machines | 2.5% | 0.6% |
| A block that edges share is summed once, not twice | 0.8% | Half, by arithmetic |

A ping now goes out in its write's own turn, where it cost a parked consumer a goroutine. A write that cannot wait no longer tells the scheduler. Neither was timed.

**Deflate.** The library builds a Huffman code for each message. A fitted one must be sent with each, so its header counts: the fit gives neighbouring symbols one length wherever that shortens the whole. With codes for all 256 bytes a record took 230 bytes. A second table for plain ASCII brought that to 221.
Testing a slot's word before its distance spares a branch that no processor can guess. The tables are fitted to 75 recorded events and judged on the other 75. On simulated traffic the bytes sent were the same to 0.2%.

**Lanes.** A tree's nodes wait for each other's hashes, so the decoder now takes 128 KB of frames at once. Its first version dropped those on meeting a page that was cut short. Hints end inside a page on purpose, so each hit then cost three reads in place of one, which a test counts.
Skipping the hashes when a new segment is read back would save more. They are what proves that it can replace its extents, so they stay.

**Filing.** [An earlier release](parked-consumers.md) filed every form, since deflating for a laggard was dear. Now a laggard's own blocks are filed, and the first one pays 3 µs for a record. Plain records are still filed always: a crowd that returns after 10 s would otherwise fetch ten times their bytes from the stores.

## What is left

In a profile after the first three changes, as shares of three nodes' CPU:

| | Share | Why it stays |
|---|---:|---|
| Writing to consumers | 8.3% | 4.1 are the kernel, which on loopback also receives, and 2.3 AES. Of its two copies one is inside `crypto/tls`, and the other saves seven system calls in eight |
| Deflate | 6.7% | Mostly frames, at about 200 matches each |
| Writing a segment | 5.6% | 2.4 are zstd, mostly for pages of four events |
| Reading it back | 2.1% | |
| zstd for consumers | 2.1% | A fitted code might halve it, and would need an encoder of our own |
| JSON, on each edge | 1.9% | |

Fewer writes would need a longer pause than one beat, which every consumer would feel.
