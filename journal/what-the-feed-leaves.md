# Copies, segments and history get what the feed leaves

## The problem

[On full links](full-links.md), copies after a zone's return were the largest item, and had no pace. With the edges' proofs cut, the rig still had 2.7 s, and 2.4 to 2.8 s for the 20 s after the return. TCP fills a link's queue until packets are lost, and each loss stops a live connection for 200 ms or more.

## The rule

A call that can wait has a purpose (`rpc.For`), and takes one of three connections of its own.

| Weight | Purposes |
|---|---|
| 8 | History, and a file's last copy |
| 3 | The reads for a segment or kept file, the copies of a new one, backups, a voter's snapshot |
| 1 | Other copies |

Each node has one budget for what it sends a peer on those (`rpc/spare`). Every 20 ms it reads the kernel's round trip, and sets the kernel's pacing rate.

- The round trip passes both nodes' links, either way. So the sender alone protects both ends, and no message or version is needed. A pause of either process does not lengthen it.
- The queue is the round trip, less twice its deviation, twice the shortest one, and 5 ms. So distance and jitter are none. Each unit of weight allows 0.3 ms more, so the lighter of two senders yields first.
- With no queue there is no limit, and the socket is never touched. With one, the rate falls until the sender has 4 KB in it for each unit of weight.
- Each step with a queue takes 30% off, but only 6% of that lasts once the queue has gone.
- A queue that yielding does not shorten [is tested](bugs/bug-0.8-t-speed-01-a-queue-that-is-not-the-feeds.md).
- A rate that stays under a quarter of the two nodes' other bytes grows to that over five minutes. So a drain cannot stop upkeep, and a short trouble costs the feed nothing.

Beside it:

- Bulk reads are repeated within the same twentieth as live ones. A store is not silent while parts of its answers come, and each false alarm doubles the silence that counts, up to 1 s.
- A read of a copy shrinks from 4 MB to 256 KB while it takes over a second, so that it ends before its timeout.
- A file with one copy on a store that is up goes first, and takes the place of one under way. In its test that is 23 s against 60.
- A node with less than a whole [share](shares.md) writes a segment only if no other is idle, and upkeep reads from it last.
- A segment that took over 10 s to write is fetched by the other zones, and not made again. One that is made again has 30 s, where it had 10 and was then fetched as well.

## Options

| Option | Verdict |
|---|---|
| Pace by the consumers' delay (the check's patches 2 and 2b) | 27, 11 and 30 s alone, and segments fell behind for good. The signal comes a second late, and one late edge stops every link |
| A window of our own, timed by pings | Not built. A starved process's pauses would look like a queue, and frames of 128 KB from six senders are 33 ms of a starved link |
| A budget at the receiver too | Not needed: the round trip has its queue |
| A connection apart for the edges' reads (patch 3) | No gain in the check's runs, so not taken |
| The kernel's low-priority algorithms | Not tried. Most kernels allow a process only a few algorithms |
| A deeper fall for a longer queue; no fall while the queue drains; a rise by the root of the rate | In the model, the first two used up to 11 points more of a wide link's spare, and lost as many packets or more on a narrow one. The third hardly evened out the senders. None was kept |

The snapshot's own pace stays (`consensus/parcel`). It guards both disks, which no round trip shows.

## What failed first

- **Large packets.** On loopback, a rate that had fallen to its least gave 0.4 to 1.7 MB/s for the next 5 s. It rose only with each acknowledgement, and one that waited for the next request looked like 5 to 14 ms of queue. It now rises with the time, and the receiver acknowledges at once. Reads of 1 MB then had 242 MB/s over those 5 s.
- **One connection for all upkeep.** With `--duplex`, a returning zone's segments took 30 s each behind its copies.
- **A least rate that grew in one minute.** With `--duplex` and a starved leader, upkeep took a tenth of links that were full, and the p99 was 12 s.
- **A minute to make a segment again.** In that run the oldest event in no segment came to be 101 s old, though later segments were written.
- **Falls that lasted.** On nine real machines, whose links stall when their cores are withheld, segments fell behind with the links half used. That the budget did this is inferred: in the model, a link that stalls for 15% of the time gave one sender 14 to 25% of its spare. To fall only for a queue that had stood for 90 ms gave 39 to 43%, and lost more packets. To undo most of a fall gave 80 to 93%.
- **A voter's missed entries yielded too,** on a stream of their own. On nine machines a voter with 60% of its time withheld got 4 MB/s where the log grew by 5.3. A cut then needed it, and the feed stood for 40 s. It may have been held by its own applying instead: its cores were busiest in the cut, and it took only 6 to 14 MB/s once the load had gone. But a voter's log is what the next fault needs, so the stream was deleted.
- **One tolerance for all.** On nine machines, consumers of a whole shard that had fallen behind never caught up, while copies took twice to four times the bytes of history. In the model, history beside five senders of copies had 31 to 35% of the spare. With 0.3 ms for each unit of weight it has 71 to 91%, and with 1 ms the copies had only 2 to 9%. That was not run on those machines.
- **A connection that is dialled over a full link** takes the queue for distance. The shortest round trip is now that of all connections to the peer. This was found by reading.

## The rig

Each figure is one run, in seconds, on a machine that other work shared, with the generator at most 27 ms late. The first two are worst-10-s p99s, and the zone returns at 55. With wide links the oldest event in no segment is 15 to 24 s old. Other changes landed between the runs.

| | All | Worst class | Oldest in no segment, at most | Under 25 again at | All copies from |
|---|---|---|---|---|---|
| The budget's first form alone, with every proof to every edge | 35 | 41 | 86 | Never | Never |
| Fewer proofs, no budget | 2.7 | 2.9 | 34 | 82 | 68 |
| Fewer proofs, and the first form | 1.2, 1.5 | 1.8, 2.3 | 62, 47 | Not by 85; 97 | Not by 85; 91 |
| Fewer proofs and shares, no budget | 2.8 | 4.1 | 35 | 76 | 62 |
| **All three,** from the first form to the last | 1.1, 1.0, 1.1, 1.2, 1.0, 1.1 | 1.6, 1.5, 1.7, 1.8, 1.2, 1.3 | 28 to 49 | 58 to 85 | 64 to 85 |
| Other nodes starved (`--seed` 2, 3, 2) | 1.9, 1.2, 1.4 | 2.4, 2.0, 2.7 | 30 to 51 | 31 to 86 | 73 to 90 |
| `--duplex`, the last four | 1.9, 1.4, 1.2, 1.5 | 3.5, 2.5, 2.5, 3.0 | 48 to 68 | 95 to 139 | 88 to 114 |
| `--duplex`, earlier forms | 2.4, 12, 1.7, 3.0 | 3.4, 17, 2.2, 3.2 | 64 to 101 | 112 at best | 100 to 120 |
| The control, `--link 36` | 0.6 | 0.7 | 20 | | 58 |
| `--link 14`, and 512 MiB | 59, 1.6, 38 | 66, 4.3, 46 | 55 to 76 | Not by 80 | 77 once |

So the feed's gain costs time: files have all their copies up to 25 s later. The worst 10 s are now those of the cut itself, and on the rig as it is no 5 s after the return pass 1 s. Its links lose 44 to 212 packets in a run, where they lost over 700.

With `--link 14` the live bytes alone about fill the survivors, and it collapses in two runs of three. Repeats were 17% of the live reads in the first of those, and 10% in the last: those for a silent store are still outside the twentieth.

## Are the bytes needed?

KB a commit, over both ends of all links.

- **Segments cost 9 to 14.** A writer lacks two thirds of the extents, and each zone makes its own copy. To fetch that instead costs about the same, since a segment is half the size. Only segments cut by where the extents lie would cost less, and that is another format.
- **A returning zone copies no file that it has:** it checks those in place. About half of what it fetches are extents that have three copies in the other two zones, and will be rewritten within 40 s. To skip them would save an estimated fifth of the upkeep after a return. But until then a second zone's loss could leave one copy, so they go last and are not skipped.
- **Raft costs 1.1 with three voters and 2.2 with five,** and 3 to 5 in the 25 s after a return. Its [repeated probes](bugs/bug-0.8-limits-01-raft-messages-pile-up.md) were needless.

## What it costs, and what is left

- In the model the senders use over 90% of what the feed leaves of a steady link. Of one that stalls for 30% of the time, they may use as little as a third.
- A route that grows to over twice its length looks like a queue for the kernel's five minutes. A test ends that at once if a transfer outdoes the node's feed, and otherwise it does not.
- A link that drops packets with no queue, as a policer does, shows nothing. Nor does a queue that is shorter than a far peer's distance. Both are left to TCP, as before.
- Distance and jitter were tried only in the model, since this machine has no `netem`. On a link of 100 MB/s that bulk alone fills, it had 97.7 and 98.2 MB/s, against 98.4 and 97.5 with no purpose.
- On loopback, seven patterns of reads had the same rate with a purpose and without, within 9%, two of them on full cores. A lone node has no connections. A node has up to two more for each peer, either way, while they are in use.
- The simulated kernel has no round trips, so no test on virtual time is paced. The model in `rpc/spare` and the rig stand in for that.
