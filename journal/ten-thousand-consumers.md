# Ten thousand consumers on one edge

**The problem.** Every consumer looked at every block, behind one mutex, so 3,000 that got almost nothing took 1.7 cores. When all came back
at once, each read its own copy of every page, and asked the leader for every missing block.

Figures marked [b] are from `BenchmarkCrowd` (role/edge): 10,000 consumers under TLS at 6,000 commits/s, one run each. The edge shared four cores
with its clients, on a machine with a load average of 40 to 120, so they compare designs and no more.

## The roofline

| | Count | Each | Cores |
|---|---|---|---|
| Matching | 18,000 terms/s | A map lookup | Nothing to speak of |
| Writes to the narrow crowd | About 75,000/s, by arithmetic: 2,500 consumers of a collection of 0.7% take 21 a second, and 2,500 that get only `identity` and `account` take 9 | 10 µs in the kernel, which on loopback also receives, and 3 in TLS [b] | 1.0 |
| A return | 10,000 handshakes | About 0.4 ms with P-256 [b] | 4 CPU-s |

So matching was never the limit once it was done once. The writes are. Their profile is flat: each takes about 25 µs in all [b],
probably in misses of the processor's cache.

## The design

- **One place picks messages** (`render/pick.go`). Both indexes below only say "nothing for you up to here", so a wrong "maybe" costs only time.
- **A term** is the hash of an author, a subject, a topic or a prefix of one. A filter names terms of which every message that it wants has one.
- **`match`** files each distinct filter under its terms, or else its shard. It looks each new block up, tries the candidates, and moves one *mark*,
  which is the position of all who sleep. It does no I/O: after a jump, an expiry, a redaction or a narrower cover it wakes them to read for themselves.
  So losses and errors needed no new code. A new filter rouses its consumer before the next ping is answered, so the old one passes nothing after that.
- **Couriers**, one for each core, make the small writes in rounds, with the consumer's own code. Whatever would wait is left to its goroutine.
  The larger a round, the later the next, up to 40 ms.
- **`skim`** is the same index turned round, for those who are behind: the first to read a block notes its terms, and the others look theirs up for 64 blocks at a time.
- A page of the kept files is read once and shared, through a weak pointer. A crowd makes one call for a missing block, only its first reads ahead,
  and those who look through history take turns.
- A request borrows a consumer's slot while the places for requests are full, and TLS handshakes pass the work gate.

## Each change [b]

| After | 10,000 that get nothing add | The narrow crowd adds; a wide consumer's worst delay | A return after 20 s |
|---|---|---|---|
| Nothing | 2.05 cores and 36.8 KB each | | |
| `match` | 0.24 to 0.29 cores, of which 0.08 were the benchmark's own mistake | 2.1 cores; 210 and 254 ms | Not in 120 s; 14 GB |
| Shared pages, one call, one who reads ahead | | | Not in 45 s; 1.9 GB |
| Turns | | | 42 s, 119 CPU-s, 1.2 GB |
| No goroutine for pings, a small input buffer. From here the certificate is P-256, not RSA | 0.13 cores, and 29.8 KB before the smaller buffer saved 3.8 | | 30 s, 85 CPU-s; 756 ms for one who stayed |
| Couriers | | 1.87 cores; 56 ms | |
| `skim` | | | 11.7 s, 31 CPU-s, 1.0 GB; 220 ms |

The bytes are live heap and stacks. The collector lets the heap's part grow by 120% while there is room.

## On a quiet machine of 32 cores

`scenarios/crowds/return.yaml` with 1 M accounts and `--memory 4GiB`. The crowd is live for 20 s, away for 20 s, and returns. Frames have 5.6 KB.

| Three runs each | The edge's cores | p99 of the wide consumers, by the second, while the crowd is live | All live again after |
|---|---|---|---|
| Before couriers and `skim`, with a pause of 40 ms | 3.0 | 56 to 3,400 ms | 19, 25 and 23 s |
| The same with 20 ms | 3.1 | 46 to 4,800 ms | 23, 26 and 21 s |

With couriers and `skim`, at 7f605c37, the scenarios as they are, **one run each**. No message was lost or wrong.

| | Result | Goal |
|---|---|---|
| `crowds/narrow`, worst 10 s | 96 ms over all. By class: 97, **102, 102 and 105**. A profiler ran for 8 s of it | 100 ms |
| `crowds/return` | All live in 9.3 s, in 1.6 GB. Those who stayed: 445 ms | 10 s; 500 ms |

There is little slack. With the simulator and both nodes on the same four busy cores, at 1,000 commits/s, the return took 12.9 s and delayed those who stayed by up to 7.6 s.

## Wrong guesses

- **That waking only the right goroutines would do.** A block woke thousands, and the feed then waited behind them at each step and each lock. It fell seconds behind with a core idle.
- **That a scan is cheap enough for a return,** at a nanosecond an event. It is 20 million blocks, each cold, at 1.5 µs or more.
- **That a reader should stop reading ahead when it waits for another's block.** In a crowd the lead then changed hands at every piece, and no window grew:
  0.8 to 1.5 s for 100 pieces in `TestACrowdCostsTheLeaderAndTheStoresWhatOneReaderDoes`, against 0.3 to 0.6 when it takes three such waits in a row.
- **That a shared page could outlive a redaction harmlessly.** It then passed for void, and a good page was read again from the stores.
- The first `Want.Unwanted` spared the rendering of old frames too. So a crowd that names accounts read frames again and again, at ten times the size of records.

Not built: the matcher's own history in place of `skim`, which would not help an edge that had no consumers; and an index of filters with over 256 terms, at 50 bytes a term, where a sieve takes 2.

## Subjects

A subject filter is like one of collections: it leaves `identity`, `account` and `sync` alone, since an app must hide the likes of a deleted account.
Rendering notes each record's subjects in a table of 16 bytes each. A repeated record that the feed leaves out has none, or one commit could make 400 MB of them.

## Wide consumers, and the kept files

One edge with 34 consumers in the mix of nine nodes, at 6,000 commits/s, by `perf`, one run each on the busy machine:

- **Writing** was 10.8% of a core, or 19 µs a commit. Of that the kernel had 4.8 points and AES 3.3, so it is within 1.35 times what they cost. The rest is mostly two copies, of which one is inside `crypto/tls`. Nothing was gained here.
- **Filing** was 4.0%, and is 0.6% now that only plain records of the live feed are filed. What is made for a replay is filed as before.
  The price: the first replay of a compressed form compresses it again, at about 10 µs a record, and deflated frames are read from the stores.

## W1, put back

`CanInflate` always true passed the staged tests because it is another bug. W1 needs a message that was sent plain, and so is missing from the client's window.
With no fallback at all there is no such hole, and any block's references resolve, but for a consumer that *starts* within a block. The random crowd of role/edge and
`TestAConsumerResumesAtAnyRecord` do fail on that, and the random test in `render` now starts anywhere too. A `CanInflate` that is wrong half of the time fails that one and the staged one.

## What is left

[crowds-in-turn.md](crowds-in-turn.md) goes on from here.

- Three classes miss 100 ms by up to 5. Try a longest pause of 30 ms between rounds, and watch what it costs the return.
- `crowds/idle`, and so the resident memory of an idle consumer, has not been measured on a quiet machine. Nor have 83d8e9e under these crowds, an RSA certificate, or `forty-late` since compressed forms are no longer filed live.
- A lone replay from files now allocates each page: 1.5 to 2.1 µs a record on the busy machine, where 1.5 was measured before.
- A write still costs twice what the kernel and TLS take. Equal filters could share one batch, and a courier could prefetch.
- A courier waits while a block is compressed or borrowed, and the others of its round with it.
- Collection and subject filters of the first version get everyone's `identity` and `account`, which makes a third of this crowd's writes.
