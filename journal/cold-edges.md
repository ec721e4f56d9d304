# A crowd comes to a cold edge

**The problem.** In [the target on nine machines](target.md#on-separate-machines), an edge that had served nobody took 1,100 consumers, and they were 12.5 s late. That had not been staged again.

**[q]** is a quiet machine of 32 cores, and **[b]** one with a load average of 50 to 100. Frames have 5.5 KB. Each figure is one run unless several are given.

## Staging it

`scenarios/crowds/cold.yaml` sends a ninth of the thin crowd from an edge that hangs to an idle one, at 20,000 commits/s under TLS. There is no third edge to shed to or to borrow forms from.
On 2 cores the crowd never caught up: it moved at a seventh to a third of the live rate, with half a core idle.

**The roofline.** Live, this crowd takes 1.6 cores, of which 0.65 compress three forms [q]. History must also be fetched and framed, while the live feed goes on arriving. So 2 cores can at best hold their ground, and 4 should catch up in about a second.

## Causes, and what each change gains

| Cause | Change | By itself |
|---|---|---|
| Consumers a second behind stood in the replays' line, with a thirty-second of a handshake's weight | Events under 30 s old have a line of their own, `rejoin`, with a quarter. With an equal weight, laggards could take half of the cores from verifying | Not timed apart |
| The crowd woke for each block of 9 ms as it was made | Whoever has waited for another's block sleeps 0.2 ms for each who does so too, and 250 ms at most | 21 wake-ups each in 100 blocks, where there were 97, on virtual time |
| A wide consumer queued for each 128 KB, behind jobs of a millisecond | One that rejoins fills its turn with writes | The line went round 24 to 27 times in 152 writes, where it went 159 |
| A courier kept its turn while it waited for another edge's block | It gives that up | Verifying gets every core while a maker hangs |
| An edge took its own stall for the leader's silence, and closed its consumers | Only the time that it ran counts | A stall of 1.1 s closed them in 0 of 6 seeds, where it did in 6 |

A cold replay of 120,000 events to that crowd took 14.4 CPU-s before, and 11.8 after, with half of that sleep [b].

| Worst 10 s, in seconds [q] | Whole feed | zstd | 100 accounts | |
|---|---:|---:|---:|---|
| An edge of 2 cores, before | 20.1 | 12.1 | 12.1 | Still growing when the load ended |
| After | **7.4** | **5.8** | **2.1** | Level at 6.3 to 6.6 s, on full cores |
| 4 cores that also read hosts, before | 2.27 | 1.74 | 1.40 | |
| After | **2.15** | 1.70 | 1.57 | Its hosts took 0.35 cores more in this run |

So the gain is on full cores only, and **2 s are still missed**. Consumers take 0.6 s to leave an edge that hangs.

## Forty laggards

The live p99 of each 5 s, on two edges of 3 cores at 6,000 commits/s [q]. The short runs have 70 s, and the laggards join up to 45 s behind.

| `forty-late` | Before they join, ms | While they replay | The slowest caught up in |
|---|---|---|---|
| Whole, before the changes above | 42 to 54 | 51 to 115; the median is 64 | 119 s |
| Short, 83d8e9e | 56 to 58 | 186, 59 | **10 s** |
| Short | 43 to 50 | 58, 64, 66, 72, 53 | 31 s |
| Short, with live writes counted at the gate, and live jobs twice | 42 to 44 | 62, 50, 74, 50, 52 | 33 s |

A usual window rises by about 20 ms, and the worst by 30 to 70. The last row has a better median and no better worst, and was not kept.
By arithmetic a beat's live work is 13 ms of CPU, which takes 4 ms on three cores and 13 on the one that replays leave. The rest of the rise was not traced.
Compressed laggards are three times slower than with 83d8e9e. That is probably the price of [no longer filing compressed forms](ten-thousand-consumers.md#wide-consumers-and-the-kept-files): half of the edge's time goes on compressing.

`long-laggards`, cut to 50 s and with a warm page cache, rose from 34 to 37 ms, and with 83d8e9e from 27 to 38 [q]. It had lacked `--plc-unlimited`, so that waits of 0.8 s for the directory hid any rise.

## An idle consumer

Resident memory of an edge with 10,000 under TLS, over one without them, at 2,000 commits/s [b]:

| | KB each | Cost |
|---|---:|---|
| As it is | 53 | 14 are heap, 13 stacks, and most of the rest the collector's room |
| Smaller frames, so that a sleeper's stack shrinks to 4 KB | 50 | It grows again at each progress notice |
| `GOGC=40` | 33 | 14 collections in 30 s for 5, and 0.09 cores, on top of 0.13 of the 0.2 allowed |

Neither was kept. The room is given up anyway as the heap nears `--memory`, and collections are the first suspect for the narrow crowd's p99.

## Replays from a bucket

72 thin hours of `experiments/window`, 30 ms away, on a cold edge whose 4 cores were shared [b]:

| 100 replays, each at its own place | Seconds | Messages | Requests | The edge's CPU-s |
|---|---:|---:|---:|---:|
| 100 accounts each | 183 | 541,245 | 589,880 | 271 |
| The rare collection | **383, 427** | 207 M | 310,000 | 788, 807 |

The first is paced, at 4,000 requests a second. Full tables would add about 80 s. The second got two of its cores, and its profile is flat, at 3.8 µs a message.
A million events of 100 accounts are a million requests. Amazon takes 5,500 a second for a prefix, so no reader of this format can take under 182 s.

## The goals for consumers

| Goal | |
|---|---|
| 10,000 narrow ones at a p99 of 100 ms | [121, 82 and 85](crowds-in-turn.md#results); not run again |
| Idle ones add 0.2 cores and 40 KB | 0.13 cores; **53 KB** |
| All return in 10 s, and those who stayed keep 500 ms | 9.7 and **10.7** s; 198 and 210 ms [q]. Without these changes, 10.2 and 7.3 s |
| 72 hours of a rare collection in a minute | [7 s, and 16 from a bucket](small-pages.md#replays-on-real-nodes); not run again |
| The same for 100 accounts with 1 M events | 6 s, and by arithmetic **250** from a bucket; not run again |
| 100 such replays in 5 minutes | 183 s for accounts; **383** for the collection, on half of the cores |
| 250 ms beside thousands of replays | [196 ms](crowds-in-turn.md#results); not run again |
| Forty laggards add 20 ms, and get 500,000 events/s | **30 to 70 ms** at worst. 491,000 to 567,000, not run again. Six hours behind was never run |

## What is left

[parked-consumers.md](parked-consumers.md) goes on from here.

- `crowds/return`, cut to 45 s, failed its 10 s in one run of two, with these changes and without. They may have slowed it: time it with and without the sleep in `cache.Reader.trail`.
- An edge whose live crowd needs four fifths of its cores does not catch up. It must shed, which this staging leaves out.
- Work on live blocks waits for nothing, even for a consumer that is 3 s behind. While it fills the cores, those further behind get next to no turns.
- A cold edge drops live blocks after 3 to 4 s, and then fetches them again for the same crowd.
