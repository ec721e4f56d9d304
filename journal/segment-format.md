# The segment format

## The problem

An event took 5.3 KB on each of three copies for 72 hours, and a replay of records had to read the proofs too. The goal was 3.6 KB a copy, and
a tenth of the bytes for records.

## Options

One core of an AMD EPYC with SHA extensions, shared with other work at a load of 4 to 8, in blocks of 2 MiB of frames. The commands are in
`experiments/plainzstd/README.md`. "Sample" is the 150 real frames, and "simulated" is 20,000 from `driftsim frames scenarios/full-load.yaml`.

| Encoding | Sample, bytes | Simulated, bytes | Write, µs | Read, µs | Read records, µs |
|---|---|---|---|---|---|
| zstd fastest, whole frames | 3,509 | 3,470 | 19 | 1.9 | the same |
| zstd fastest, records and proofs apart | 3,524 | 3,463 | 21 | 2.1 | not timed |
| zstd default | 3,459 | 3,316 | 29-34 | 1.9 | |
| zstd better | 3,464 | 3,274 | 49-63 | 2.1 | |
| **Hashes apart, own hashes left out, zstd fastest on the rest** | **2,903** | **2,798** | 17 | 5.5-6.0 | 0.9 |

The records are 296 bytes an event on the sample, an eighteenth of a frame.

## The choice

The structural encoding is 17 to 19% smaller than the cheapest zstd, which is about 0.9 TB over 72 hours at the full load, and no dearer to write.
It is three times as dear to read, because it hashes every block again. That is still 170,000 events a second on one core, and blocks decode in parallel.

It knows nothing of tree nodes. It finds links by their nine-byte head in any block, so it is lossless for any bytes, and one routine serves
the envelope, the commit, records and nodes. The encoder checks each hash before it leaves it out. That costs 3 µs, and means that a frame which
ingest should have refused still comes back exactly.

A coder for tree nodes was not built. The estimate for one was 2.9 KB, and the general rule reached that.

## Wrong guesses

- Writing was expected to take about 8 µs, since zstd no longer sees the hashes. It takes 17: the text that is left, about 1.9 KB of short keys between CBOR
  scaffolding, is the part on which zstd is slowest. A coder for tree nodes would attack that, and is the next step if rewriting shows in a profile.
- A Bloom filter of accounts for each block was the first plan for redaction's search. At 1% false positives a block, a third of all segments would have
  been read for nothing. The list of shard keys takes 4 bytes an event and is nearly exact.
