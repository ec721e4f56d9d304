# The oldest events are written first

## The problem

In `scenarios/edge-overload.yaml` the feed outruns two edges of one core for 15 s. [Equal turns](turns-for-writes.md) had made the plain whole feed 20 to 24 s late. ee316e5b mostly spared that feed, and made the compressed ones as late.

**The cause.** Equal turns give a narrow consumer all that it wants, so the whole shortage falls on the widest. Once those are 4 s behind, their blocks have left memory. They are fetched from the store again, by a core that is short already.

**Roofline.** The surge allows 100 µs an event. At a cost of c, the best order makes its last event 0.15 s late for each µs above that, so 4 s need 127 µs.

## The rule

Of the writes that wait for a core, the lowest seq goes first (`pace.Standing`). All consumers of an edge are then at one place, equally late, and share each block while it is in memory.

| Option | Result |
|---|---|
| By the events' age, with a head start of at most 1.2 s | [Tried before](turns-for-writes.md#oldest-events-first), and gained nothing. Beyond the head start it is equal turns again |
| By the consumer's seq alone | A model-run check had 48 clients keep connecting 3 s back. Prompt consumers were 1.5 and 2.3 s late, and 0.1 s under equal turns |
| By its seq, but no lower than the head when it came | Not built. The whole crowd would still go first, as soon as the head had moved |
| By its seq plus what it was behind the last served when it came or slipped (chosen) | 84 ms in that check, in one run. Such a consumer keeps pace, and wins ground back with what is left |
| The same for every wait, as in fair queueing | Not built. A wide consumer that waits for a fetch would lose that time for good |

**The price.** Consumers of records were spared, at about 1 s, and now share the delay. So whoever fills an edge's cores with live wide consumers delays all but the narrow ones, which the couriers serve apart.

## Runs

Three runs each in turn, on 10 cores of a quiet machine of 32 (AMD EPYC), beside the surge below. TLS, frames of 5.6 KB, data in memory. The new program is 5dfada09, with the [cheaper deflate](cost-of-edges-and-stores.md) too. The two were not timed apart.

| Worst-10-s p99, s | ee316e5b | New |
|---|---|---|
| The worst class | 45.1, 29.9, 25.5 | 2.9, **4.4, 5.1** |
| The plain whole feed | 36.2, 0.8, 0.6 | 2.9, 4.4, 5.1 |
| Plain records | 20.4, 0.7, 0.5 | 2.9, 4.3, 5.1 |
| The edges' CPU, s/GB | 2.26, 1.85, 1.64 | 1.24, 1.25, 1.29 |

The host withheld 13, 6 and 1 core-seconds from the old runs, and under 2 from each new one. The generator was up to 189 ms late at p99. Two earlier runs of e4bd1633 had 7.7 and 2.1 s, and one without plain messages for deflated feeds had 9.0 s, so those stay.

**Two runs of three miss 4 s.** The edge's core is full, at about 130 µs an event by the arithmetic above. A profile on a shared machine had 46% in TLS and the kernel's writes, 10% in receiving the feed, 7.5% in zstd and 3% in deflate.
AES is a third of the writes, and Go's does not use the wide instructions. Sealing TLS records ourselves might save a seventh of the edge, and was not built, since TLS belongs to its library.

## The bar on plain messages

A consumer whose socket was slow for a quarter of a second used to get no plain messages for a minute, and one such consumer makes its edge deflate every event. Two profiles on a shared machine had 11 and 20% of an edge in deflate. The bar now begins at a second, and doubles. A link that is really too thin is tried five times more in its first minute. Its gain was not timed apart.

On a machine of 32 cores (AMD EPYC), with three runs side by side, the worst class had 8.2 and 9.0 s with 04992419, and then 4.7 and 5.8 s. With four cores for the other node, they had 13.7 and 3.5 s. In a second round the machine's host withheld a tenth of the time: 13.6 and 14.0 s, and then 24 and 23 s. So **4 s are still missed**, and a gain is not shown. Both edges' cores are full in every run. Writing to consumers, which is TLS and the kernel, takes 53 to 56% of one, receiving the feed 8 to 9%, and deflate under 2%. The node that verifies needs 1.7 to 1.9 of its two cores.

# A narrow crowd in a surge

`scenarios/crowds/surge.yaml` takes 10,000 narrow consumers on an edge of 4 cores from 500 to 24,000 commits/s.

**It had a cliff.** In some runs the crowd fell seconds behind, and kept falling. By the code, two things then moved it from the couriers to 10,000 goroutines, each of which scans every block for itself:

- A consumer counted as wide after one write of 16 KB. One of a collection of 0.7% has that once it is 0.2 s late. Now `pace.Heft` goes by the bytes in one pause.
- A courier gave a consumer up if one batch did not reach its last message, which is 0.44 s of that feed. Now it writes what it has, and comes again.

Also, a consumer that gets messages is no longer woken every 10 s for its progress, and the census fetches its consumers ahead. These were not timed apart.

| Worst-10-s p99 of the worst class | Runs, ms |
|---|---|
| ee316e5b, in turn with the last row | **12,442, 347**, 243. An earlier run had **15,565** |
| e4bd1633, before these changes | **3,136**, 256, **301** |
| 5dfada09 | 262, **330**, 202 |

**One run of three misses 300 ms,** and three runs do not prove that the cliff is gone. The median is 40 to 55 ms. The worst window holds the surge's first seconds, in which events reach the edge 50 to 90 ms late at p99.
The couriers are full: a small write takes about 14 µs, of which half is the kernel, so a round of 7,000 takes over 30 ms on three cores. A collection marks for 0.2 to 0.5 s on a shared machine, with one of those cores.

Fetching each consumer's memory ahead of its delivery **gained nothing**: a delivery cost 1.93 times its system call, against 1.97.
