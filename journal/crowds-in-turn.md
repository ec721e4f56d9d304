# Crowds take their turn

**The problem.** After [ten-thousand-consumers.md](ten-thousand-consumers.md) and [window-index.md](window-index.md), three classes of narrow consumers missed 100 ms, 3,000 replays
took the live p99 to 392 ms, and forty laggards got 335,000 events/s of the 500,000 wanted. Nobody had reviewed the matcher.

All figures are of one edge of 4 cores under TLS, at 6,000 commits/s of 5.6 KB. **[q]** is a quiet machine of 32 cores, and **[b]** a busy one. Each is one run unless it gives several.

## A model-run review

It read `match`, `skim`, the picker, subjects and the couriers for a lost wake-up, a skipped or repeated message or a wrong cursor: on joining, with new options,
when falling behind, with repository entries, redactions, narrower covers and a matcher that stops and starts. **It found none.** `TestANarrowCrowd` in `test/regress/random`
now puts sleepers, subjects, shards, a return and an app through random faults. Six seeds passed.

It found these costs:

- A filter of over 256 terms was tried on every block, by one goroutine. One person's follows are such a filter.
- Filters were parsed outside any gate, at about 3 µs a DID.
- Scans of history had turns of their own, so with the gate's they could take six cores of four. Couriers counted in neither.
- A consumer whose write was followed by a ping counted as wide, so a narrow crowd made the wide ones pause.

## The roofline

| | Cannot be avoided | Was |
|---|---|---|
| A small write [b] | 12 µs in the kernel, which on loopback also receives, and 2.5 in TLS | 22 µs, of which 4 picked the messages |
| A narrow consumer's p99 | 33 ms to the edge, and up to 15 behind 2,500 others who want the same block | Also the pause of 40 ms, however long it had been quiet |
| A record from a segment [b] | 0.5 µs of zstd, 0.5 for its CID, 1.3 of JSON, 0.5 to encrypt and send | 8.6 to 9.6 µs. Replays get three cores, so 500,000 a second allow 6 µs in their turns |

## What changed

- **A consumer pauses after its own write,** not the crowd after a round. Couriers take seats from one queue and give them back after the pause. One that seldom gets anything never waits for it.
  The pause is the full 40 ms from 290 busy consumers, since on separate machines packets were the limit.
- **Equal filters at the same place share one batch** (`render.Memo`), for the sixteen seats that a courier has in hand.
- **One gate** (`system/work`). Couriers count as live work. Handshakes with clients, reading filters, scanning, rendering history and writing it leave the feed a core between them.
- **Filters of any size are indexed.** Terms share 262,144 lists of eight-byte postings. A large filter is filed 256 terms at a time, and one at a time.
  10,000 consumers of 1,000 DIDs each now add 0.35 cores [b]. Before, they were not all live within the benchmark's 45 s.
- `skim` looks terms up only where the blocks that are left in a run repay it. A consumer a second behind had looked up 1,000 terms to pass over one block.
- **Blocks are compressed ahead of a late consumer also when their source is in the kept files.** On separate machines one core did it all, at 1.4 times the live rate. A test on virtual time shows it.
- **Rendering** hashes a block's DIDs together, allocates nothing for a message, checks a key's UTF-8 once and reads the clock once in 16 KB. Their shares of the profile had been about 4, 4, 2 and 3%; they were not timed apart.

## Results

The scenarios of `scenarios/crowds`, shortened to 25 to 100 s and at most 1 M accounts. **[a]** is a run ahead of other work on a shared machine. Only `narrow` is an alternating series, against 9c14d0a9.

| | Before | After | Goal |
|---|---|---|---|
| `narrow`, worst 10 s of the worst class [q] | 142, 122 and 131 ms | **121**, 82 and 85. In the first the generator stalled for 62 ms. Medians fell from 39 to 50 ms to 16 to 36. One run [a] had **123** | 100 |
| `idle`, what 10,000 add | | 0.13 cores and **54 KB** each [q]. Of that 27 KB are live, and the rest is the collector's room | 0.2; 40 |
| `return`; those who stayed | 9.3 s; 445 ms | 7.7 s; 442 ms [q]. With the crowd apart, 8.4 s; 314 ms [a] | 10; 500 |
| `replays`, the worst live class | 392 ms over all | 196 ms with the crowd apart [a]. Without that, 480 [a] and 774 [q] | 250 |
| Forty laggards that share nothing, in `experiments/window` | 335,000 events/s | **491,000** [q]. In the end 567,000 from a real store [a]. Neither had a live load | 500,000 |
| `laggards`, the live p99 by the second | | 18 to 35 ms before they join, and 19 to 34 while they fill the edge [q] | 20 more |

Crowds that nothing was tuned to [a]:

- `mixed` has zstd, deflate, 100 subjects or 1,000 DIDs each, and 500 that reconnect every 3 s. Its classes had 119 to 136 ms, and those 240, at 2.7 cores.
- 10,000 on one collection of 0.7% fill the three couriers, even with a pause of 50 ms: a median of 68 ms, and a p99 of 131 to 525 ms by the 5 s.
- 10,000 with 1,000 subjects each were never all within 100 ms of the head [b], with their clients on the same four cores. Each gets every `identity`, which is 120,000 writes a second.

## A repository of 2 GB

`scenarios/refetch-crowd.yaml` had never ended. The simulator held the app still for each comparison, which took 8 s of every 9, so it never caught up. It now compares again only once messages have stopped.

- That first run, ahead of other work on a shared machine: a p99 by the second of 31 to 54 ms before the gap, and 32 to 55 after it. The 300 had 27 ms from seq to receipt. Memory rose from 941 to 1,134 MB at most.
- The whole scenario [a] ended with a true copy of 165,472 accounts, after one export, with a p99 of 39 to 44 ms throughout. **It fails on memory,** which rose from 1,151 to 1,445 MB: 294 against 256.
- With 300 commits/s, one app, and the node killed 90 s after the gap: two exports, one `#sync`, and a true copy of 13,249 accounts.

## Wrong guesses

- **That the relay made the spike when thousands connect.** The simulator dialled them from the process that also plays the hosts, whose own lag then reached 230 to 530 ms. Crowds that connect under load now run `apart`.
- That there was room for a pause of 50 ms. With `narrow` apart, its p99 was 102 to 162 ms [a].
- That a consumer's last write tells its kind. One small block put a consumer of the whole feed into the narrow crowd's pause.
- That forty laggards need less filing. It is a tenth of their cost, on the core that they may not use anyway, and saves a reader behind them six times as much.
- A short run of laggards is a fifth page faults, so it must be 15 s or more.

Not built: one queue for whole renderings, which would keep fewer buffers in the processor's cache. A consumer just behind the head would then wait 100 ms for each small block.

## What is left

- Take a heap profile of `refetch-crowd`. About 190 MB come within 15 s of the gap, while the export is fetched. It has not been run with a kill at full load.
- `narrow` still misses in some runs. Collections of the heap are the first suspect: among 3,000 replays each marked for 110 to 170 ms.
- An idle consumer has 14 KB of heap, half of it inside `crypto/tls`, and 12 KB of stacks. Only a poller in place of its two goroutines would reach 40 KB resident.
- A laggard's record is framed, copied and parsed again between its segment and its JSON, for about a seventh of the cost.
- A courier still waits while a block is compressed or borrowed, and leaves a ping to the consumer's goroutine.
- Writes to wide consumers are unchanged. On one of nine machines at 20,000 commits/s they took 0.16 cores, and making their forms 0.66.
