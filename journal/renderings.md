# The records feed, and who gets compression

The figures are from 4 cores of a 32-core EPYC VM whose other cores were busy (load average 12 to 44), on the 150 recorded frames, at about fea9e48.

## The problem

Three quarters of the bytes sent to a consumer were proofs that it did not check, and every consumer got every event.
The other forms cost far more to make than to copy, so they must be made once for each edge.

| Form | Bytes | One replay under TLS | CPU for each event, reader included |
|---|---|---|---|
| Frames | 5,454 | 280,000/s | 8 µs |
| Frames, deflated | 3,648 | 64,000/s | 58 µs |
| Records | 567 | 605,000/s | 6 µs, of which 1.8 write the JSON |
| Records, deflated with the block as context | 212 | 247,000/s | 15 µs |
| Records, each deflated alone | 375 | 241,000/s | 16 µs |
| Records, zstd | 377 | 241,000/s | 15 µs |

`go test ./internal/role/edge -run '^$' -bench EachForm -benchtime 200000x`, with stores in memory. Before blocks were rendered ahead on other cores, deflated
frames replayed at 12,000/s and deflated records at 54,000/s. In a whole relay at 6,000 commits/s, 101 TLS consumers in mixed forms took 0.45 cores, 0.17 of them for two kinds of deflate.

## Where renderings live

On the block, they would die with it, but the ring would hold up to twice what it counts, long after the last reader had passed.
They are in a cache of their own, keyed by a weak pointer to the block, and last two seconds beyond their use: 19 MB in that run.
A key of seqs was rejected, because blocks of different shards, or from before a redaction, can cover the same seqs.

A deflate context starts afresh with each block. A consumer that enters a block in its middle gets the rest uncompressed, which the extension allows for any message,
so no second rendering is needed for it. A context across blocks was not built: the sample gives 202 bytes with one context for all of it.
Levels 1 to 5 gave 3,691 to 3,590 bytes for a frame, at 70 to 103 µs on a busier machine; level 2 was the cheapest.

## The default for deflate

The guess was that every client which offers it should get it. Reading 30,000 recorded messages from a local server showed otherwise:

| Client | Records | Deflated | Frames | Deflated |
|---|---|---|---|---|
| Node 22, `ws` | 201,000/s | 4,400/s | 92,000/s | 4,200/s |
| Node 22, built in | 161,000/s | 4,300/s | 62,000/s | 3,800/s |
| `@atproto/sync`, not verifying | | | 4,900/s | 2,300/s |
| Chromium | 93,000/s | 70,000/s | 30,000/s | 26,000/s |

Node spends about 190 µs of CPU on each message that it inflates. All its clients offer the extension unasked, so compressing
by default would leave them unable to follow 6,000 events/s. Python's clients were not measured.

| Option | Against |
|---|---|
| Compress for all who offer | The above. Kept as `--deflate=always` |
| Only for `?compress=deflate` | `@atproto/sync` cannot add a parameter, and a narrow link gets no help. Kept as the way to ask |
| Start compressed, stop for a slow reader | Its kernel buffer holds many seconds of records before that shows |
| Start plain, compress once the link cannot carry the feed (chosen) | The relay saves no bandwidth on good links |

The first version switched whenever the link was the limit, which would have sent a distant Node client back and forth for ever. Now a link on which the consumer gains is left alone, and
a reader that proves slower ends compression for good. Over 2 MB/s and 150 ms, a replay of records went from 3,500/s to 8,000/s after six seconds.

Hosts are not offered deflate. The reference PDS leaves it off, inflating a frame takes 27 µs, and it would save under 10 MB/s at the full load.

zstd frames use no dictionary. The `zstd` program, given Jetstream's dictionary, decoded 30,000 of them to the same bytes.

## Filters

If each of 1,000 consumers tested each event, that would be 6 million lookups a second. Instead they sleep, and one goroutine looks each event's shard key up in an index of all wanted DIDs.
With 10,000 DIDs each and 4,000 matches a second, edge and readers together took 0.33 cores and 267 MiB (`-bench WantedDIDs -benchtime 2000x`).
A DID is kept as 12 bytes of hashes. Removing a filter takes 3.6 ms, so one lock for the index would have stopped these feeds for seconds whenever many left; each bucket has its own.
A replay with a filter still reads every block, though it renders none that lacks a wanted shard key.

Jetstream's clients shaped the format. Both drop a create without a `record`, so one that has no JSON form is `{}` with a note.
`@atcute/jetstream` ignores kinds that it does not know, so `progress` moves its cursor only with validation off. A made-up event of a known kind would have broken the filter.

## TLS and distance

`crypto/tls` writes each 16 KiB record by itself. Gathering 128 KiB into one write took a replay of frames from 256,000/s to 346,000/s, and 300 consumers at 1,000 events/s from 0.85 to 0.71 CPU-s/GB.
Without TLS they cost what they did at 33520e3: medians of 0.26 against 0.28 CPU-s/GB in five runs each, and in a whole relay with 100 of them a p50 of 10.6 against 10.7 ms.

Replays over a link delayed in user space, with a round trip of 150 ms and 0.1% loss:

| | Events/s | `consumers` blames |
|---|---|---|
| Records, CUBIC, packets of 1,500 bytes | 810 | the network |
| Records, BBR | 21,000 | the send buffer |
| Frames, BBR, packets of 9,000 bytes | 3,100 | the send buffer |
| The same with `tcp_wmem` at 64 MiB | 13,000 | the receive buffer |

So a consumer more than 20 ms away gets BBR, whatever its address.

## The oldest event

Over that link, without loss, `cursor=0` got `ConsumerTooSlow` three times of three: trimming moves at the live rate, and a new connection starts slower.
Letting replays hold trimming back fails once one slow reader has used up the allowance. Trimming now runs 30 s behind the bound that new streams are given, and three of three went on.
