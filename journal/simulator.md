# The simulated network

## The problem

The relay is sized and judged against `driftsim`, so the generator must be cheaper than the relay and its truth must be exact.
It has to hold 15 M accounts and send valid 5 KB commits: 6,000 a second on two cores, and 100,000 a second on sixteen.
That leaves 160 µs a commit, sockets included. A library signature alone takes 63 µs.

All figures are from one 32-core Xeon VM with SHA instructions, Go 1.26, over loopback. Other builds and tests shared the machine
(load average 4 to 49), so the lags are pessimistic. The benchmarks are in `internal/sim/network` and its `keys` package.

## Keys and signatures

| Option | Sign | Public key as text |
|---|---|---|
| indigo's k256 | 62.6 µs | 63.1 µs, with making the key |
| Precomputed nonces; a key is the sum of two table entries | 1.9 µs | 12.1 µs |

The second was chosen. With a known nonce, ECDSA is two multiplications modulo the order, and `math/big` does them for both curves.
Each curve has 256 nonces, which gives the keys away and does not matter here. Every signature is still distinct.
A small pool of shared keys would be cheaper still, but would flatter any cache of keys in the relay, so it was not built.
`/export` lists 1,000 first operations in 8.5 ms on 16 cores. At that rate one client would read 15 M in about two minutes.

## Repositories

A tree for each account does not fit, and a tiny tree gives proofs that are too cheap to verify. So accounts share 64 immutable
trees of 500 to 4,000 records, and a change copies only its path. An account keeps its first 24 changes as a list and rebuilds its paths
for each commit. Only a busier one keeps its own tree. Record bytes are never stored: they follow from the key, the rev and eight more bytes.
Records are padded, by a trial at start, so that the mean frame is what the scenario asks for (5,005 to 5,023 B for 5,000).

- 5 M commits with Zipf 0.8 over 15 M accounts touched 2.64 M accounts and took 1.24 GB of heap, with the ledger and the 64 MiB replay window. Fetching that ledger took 5.4 s.
- A part with 9,000 hosts and 15 M accounts starts in 2.3 s and 107 MB.
- A 2 GB repository of 500,000 records builds in 3.5 s and under 70 MB, and exports at 795 MB/s.

The tree and the CBOR encoder are our own: the sharing needs a persistent tree, and the misbehaviours need to write invalid data.
indigo is the oracle in tests, for roots, frames byte for byte, inversion, signatures and exports.

## The replay window

Two minutes at 100,000 commits/s is 60 GB. All of a part's hosts append to one ring in memory, which overflows into a ring on disk.
A host keeps 16 bytes for each event. Frames are stored without their seq, so they are encoded outside the host's lock.

The first version allocated a new 4 MiB segment, and copied each frame, under the ring's lock. The guess that this was too cheap to matter was wrong:
it capped the whole generator, with cores to spare. The ring is now allocated once, and frames are copied outside the lock.

| 16 cores, 2,000 hosts, 15 M accounts | Before | After |
|---|---|---|
| Backlog, as fast as possible (one run each; the later also has a smaller CAR scratch buffer) | 81,000/s | 217,000/s |
| Asked for 100,000/s for 10 s, with readers in the same process | 90,675/s | 99,995, 99,984 and 99,772/s |
| The generator's p99 lag in those runs | 1,042 ms | 163, 148 and 219 ms |
| p99 lag at 6,000/s on 2 cores, with readers | 40 ms | 1.7, 1.7 and 6.2 ms |

The lag left at 100,000/s was not traced. A collection marks for 70 to 100 ms on two cores, which makes it the first suspect.
Latency is timed from the scheduled moment, so this lag counts against the relay, and each run reports it. Use more parts when it matters.

## Parts and truth

Every part computes the same layout, schedule and victims from the seed, and skips what is not its own. Parts talk only to publish
an identity change, and that call returns once the directory serves the change. An old host's commit is marked as forbidden only if it is made
after that return, so the verdict needs no agreement between clocks.

Each misbehaviour is a script that takes its victim out of the random load. It therefore knows what a relay may do with each event.
Where timing decides, as with a commit sent just before a move, the ledger excuses a resync and demands the final head.

One script was wrong at first. It made an incomplete proof by dropping the proof's last node, and indigo accepted the result in two runs of three:
a proof covers both neighbours of a key, and inversion often needs less. The script now sends eight ops with the root alone.

## A thousand machines

There could be only one run on 1,000 machines (see `full-load.md`), so it was rehearsed as 1,000 processes on 12 cores: 130 relay nodes, 300 consumers, 569 parts and the coordinator,
with 30,000 hosts and 15 M accounts at 100 commits/s. Repositories had 50 records, to fit in memory. Each figure is from one run, unless two are given.

The guesses were that the parts' start, the polling and the directory would be the trouble. None was. A part starts in 0.1 s of CPU time and 98 MB, and the coordinator
polls 869 workers with 0.12 cores. The trouble was in what happens when something is late:

| Problem | How it was found | Change |
|---|---|---|
| Only the status poll was retried, for all workers together, after a timeout of five minutes | Reading | Each call is retried by itself, and may be repeated. Two workers paused for 14 s cost nothing |
| One dead worker cost every figure | Reading | The run goes on and is invalid. Tried by killing a consumer, and a part |
| The relay is healthy until its import begins, and the coordinator took that for ready | It happened, with starts spread over 30 s | Health is checked again before the load. A long `settle` had hidden this, at the price of ten idle minutes for any lost event |
| The load waited only for the witness to have the backlog | Edges shed consumers during the backlog's burst | It waits for every live consumer |
| A quiet part drew seconds of other parts' turns right after its own, on its one core | Reading. Three such parts had a median lag of 3.0, 4.9 and 7.2 ms | Turns are drawn at the load's pace: 1.0, 0.8 and 1.0 ms |
| The final replay would be 18 GB through one link | Arithmetic | `replay_readers`. Every seq is still read again and compared, but no one connection reads them all |
| Each scrape makes a node ask the leader about all nodes | Reading | 25 scrapes a second at most, on average |

Judging was timed with 3.6 M real commits of 1.2 KB, and one consumer's record copied to make 300. From the end of the load it took 15 s to settle, 5 s to collect,
5 s to replay and 7 s to judge, on 8 cores. That was left alone.

The import of 15 M identities took 196 and 195 s, with three sequencers on 8 cores. The directory used 0.6 of its 4 cores, so it was left alone too.
Nearly half of the leader's time went on Pebble's `Get` for accounts that do not exist yet, which skips the last level's filters.
With one iterator for each run of keys, and `UseL6Filters`, it took 126 and 116 s. Cold claims with queries did not change: 234,000, 235,000 and 249,000 a second, against 255,000, 230,000 and 229,000 in turn.

## What is not realistic

- A `did:plc` holds the account's number instead of a hash of its first operation, and directory operations are neither signed nor linked.
- Records have a text and a type, and follow no lexicon. An untouched account's rev is in 1970.
- Commits are evenly spaced within a phase. The seed fixes who writes, when, and the kinds of op. Revs, and so CIDs, follow the clock.
- A host that is down accepts a connection and drops it, where a real one might refuse it or lose the packets.
