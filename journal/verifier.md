# A verifier of our own

All figures: one core of a shared 32-core Xeon VM with SHA-NI, Go 1.26, load average 10 to 35 from other jobs. On it
SHA-256 took 3.2 µs for 5,000 bytes and 78 ns for 32 when the machine was idle.

## The problem

indigo's verifier returns success for an update or delete without `prev`, and never compares `commit` with the CAR's
root. Its library also took 174-226 µs for a 5.8 KB frame that was already decoded, before the signature. At 60,000
commits/s on 8 cores the whole relay has 133 µs a commit.

## Decisions

**Two CBOR readers.** Envelopes are written out again, so their reader takes any key order and skips what it does not
know. Commits and tree nodes are matched against their one canonical layout, byte for byte. Both point into the frame.
indigo still parses DIDs, handles and keys. Its path check took 1,345 ns against 58 ns for a loop, so paths are ours, with a
fuzz target that compares the two.

**Load every reachable node first.** Loading only what an op touches is less work, but after one op has removed a key, the
bounds for the next node are no longer the ones that were signed. Loading first also means that consumers never get a
malformed node. Key ranges refuse a child linked twice at its second link, and heights bound the depth, so the only extra
limits are width, key size, and one visit for each block in the frame.

**Trim the root only at the end.** Empty levels stay on top while ops are undone. A tree that passes through empty then
needs no special case; indigo gets that case wrong. We expected to need a second attempt in indigo's order (deletes first)
for the small proofs that it writes. In 30,000 random commits written by indigo, last-first never failed where indigo
succeeded, so there is none.

**An absent record.** Accepting it would lose the record silently, since consumers cannot read what is not there. Refusing
all would resync accounts for a moved record or an unchanged rewrite, where a host that sends only new blocks has none to
send. So it is accepted exactly when an op's `prev` shows that the old tree held it.

**One path twice.** Undoing last-first "proves" any pair such as create then delete, whatever record the pair carries,
because that record is in neither signed tree. Only delete then create is accepted. Folding such ops into one net op would
avoid the resync, but consumers would get ops that the host never sent. All three recorded cases from the reference PDS
also lack a `prev` or have a stray one, so they are resynced.

## Speed of a frame

Parse, verify and re-encode, without the signature, cycling through 500 frames of a 20,000-record repository:

| | One op, 5.8 KB | 200 ops, 440 KB | 1 MB record |
| --- | --- | --- | --- |
| indigo's `VerifyCommitMessage` alone | 174-226 µs | 13-17 ms | 1.6-2.1 ms |
| Ours | 22-33 µs, 3 allocations | 4.5-5.8 ms | 0.75-0.91 ms |
| Ours, hashing only each node's first key | 19-27 µs | | |

The goal of 12 µs was missed. It assumed that each byte is hashed once, but tree nodes are hashed on arrival and again after
the undo, and every key is hashed for its height. SHA-256 is about 60% of the profile, which is over 12 µs by itself. Hashing only
first keys would save about 3 µs and let a malformed tree through, so it was not taken. Going from 12 allocations to 3,
and comparing prefixes by the word, changed the time by less than the noise.

A 200-op commit costs about as much for each op as a single one. Its working memory, 2 MB, is not pooled.

## Exports

A host sends blocks in no useful order, so the tree can be walked only after the download. For 6 million records:

| Option | Memory | |
| --- | --- | --- |
| A table of 64-bit fingerprints of all blocks, plus a node index | 80 MB live and more while growing, by arithmetic | Not built: the collector's headroom doubles it |
| A memory-mapped table | Small heap | Not built: its pages count as resident all the same |
| An 8-byte index slot for each node; records joined on disk in 256 partitions | 56 MB peak heap, measured | Chosen |

Measured once, 1.9 GB in random order with the files in the page cache: 5.2 s to add and 5.0 s to verify, with 0.6 GB of
temporary files. SHA-256 and system calls take a quarter each. It runs on one core, which leaves the others to live traffic.

Looking for records after the walk has a price: a node is marked as proved before that is known. So a missing record takes
the mark back from its node and all ancestors, and any error clears all marks. A proved subtree under a new parent still has
its two outer edges read, since its keys must fit the new neighbours.
