# The goals for size, row by row

Nothing in the relay was changed for the runs below. The verdicts include [later work on buckets](window-in-a-bucket.md). **[q]** is a machine of 32 cores that ran only them, and **[b]** four cores of a busy one, which several of them shared. Each is one run, unless a cell gives more.

| Goal | Sizes | Verdict |
|---|---|---|
| A drain at 100 M costs 1.3 times that at 1 M | [1, 10, 100 M](account-table.md#the-whole-relay) | Met, at 1.10. Not with heads, or a real limit of 32 GiB |
| An import of 100 M takes 20 minutes, and writes four times the state | [1, 10, 100 M](account-table.md#a-smaller-import) | Met: 13 minutes, and 4.0 times with the journal counted as state |
| A voter that catches up adds 50 ms | [3, 10, 100 M](catching-up.md#measured-again), and 50 M below | It catches up through restarts, and a start follows within 10 s. **The 50 ms are not shown** |
| A sweep notes 50,000 a second | [3, 10, 100 M](sweeps.md#at-full-traffic) | **38,000**, 57,000 and 69,000. The first shared its machine |
| An offline host takes 1 KB, and all 0.1 cores | [30,000 to 300,000](dormant-hosts.md#smaller-and-with-live-events) | Met for the live heap, and 2.3 KB of RSS |
| Status, rewriting and a quiet redaction do not grow | 2,000 to 250,000, below | Met on stores. In a bucket it [now](window-in-a-bucket.md) takes 4, 5 and **7 s**, of which the listing still grows |
| An erasure follows the account's blocks | [1, 8 and all blocks](full-window.md#an-account-in-every-segment); 3 to 12 segments, below | Met on stores. **Missed in a bucket**, which cannot edit an object: each file [now](window-in-a-bucket.md#an-account-in-every-segment) goes down and up once. Never run under load |
| 100 busy accounts replay from a bucket in a minute | [1 M events, each a request](window-in-a-bucket.md#a-hundred-busy-accounts) | **64 and 78 s**, on cores that the bucket and the consumer shared. At Amazon's promised rate the least is 182 s |
| 100 replays of a rare collection take five minutes | [72 hours](window-in-a-bucket.md#a-hundred-replays-of-a-rare-collection) | Met: 269 and 273 s, on cores shared likewise |
| A lost store is copied at 80% of the disks' rate | [400 to 1,400 MiB](full-window.md#a-lost-store) | **73** to 85%, on one disk. Never on separate machines |

## Many segments

`experiments/window` with four events in a segment, so the counts are real and the bytes are not. One node had its files in memory, and the bucket was a stand-in, 30 ms away [b].

| Segments | 2,000 | 63,000 | 250,000 |
|---|---|---|---|
| A start, s; peak RSS, MB | 0.3; 73 | 2.1; 285 | 3.2; 877 |
| Status, ms | 0.9, 1.9, 1.0 | 2.3, 1.0, 1.1 | 1.1, 1.1, 1.0 |
| A quiet redaction, s | 2.9, 3.9, 3.9 | 3.1, 3.9, 3.1 | 2.9, 3.1, 2.9 |
| All expire at once: until the files are gone, s | 0.5 | 21 | 69 |
| With a bucket: status, ms | 1.1, 1.6, 7.2 | 0.9, 0.8, 1.2 | 3.1, 2.1, 0.8 |
| A quiet redaction, s | 3.8, 4.1, 4.0 | **10.4, 10.9, 11.1** | **49, 55, 44** |
| Until the objects are gone, s | 1.6 | 51 | Not timed |

The largest bucket's seeding was cut off somewhere above 186,000 segments. All its objects did expire.
The stores took made files at 1,700 to 2,200 a second, from the 15,000th to the last. That is rewriting's bookkeeping, without its encoding.

In a bucket an erasure reads a guide for each 64 segments, and then waits for a whole listing, whose pages of 1,000 come one after another. Those alone are 7.5 s for 250,000, by arithmetic. The rest was not traced, and the cores were shared.

## An account in every segment

Four stores, and segments of 70 MB with one event of the account in each [b]. The bytes are all that the nodes wrote to files and sockets since their start.

| Segments | 3 | 6 | 12 |
|---|---|---|---|
| On the stores: s; MB | 3.6; 44 | 4.6; 87 | 3.6; 172 |
| In a bucket | 5.7; **1,394** | 6.9; **2,508** | 7.8; **5,083** |

So a segment costs 14 MB on the stores, and 420 in a bucket: it is fetched, kept on three stores, and uploaded again. None of these was built:

| Option | |
|---|---|
| Have the server copy the unchanged parts | Parts have at least 5 MiB and a patch has three or four places, so up to a quarter would still move. SeaweedFS also [kept a part after its upload was aborted](bugs/bug-W10-erased-bytes-return.md), where no erasure could find it |
| A small object of replacements | The erased bytes stay in the old one |
| An object for each block | 64 times the uploads and the listing |
| The store that patches uploads the file itself | The one to build: the file then moves twice, and meets no disk. But a draft's upload must first be known to sweeps and plugs. It is still not in proportion to the blocks |

## Replays from a bucket

A cold edge of 4 cores under TLS, and a thin window.

| | Hours | Seconds | Messages | Requests | The edge's CPU-s |
|---|---|---|---|---|---|
| 100 busy accounts [q] | 72 | 23.9 | 1.0 M | 65,343 | 40.5 |
| 100 replays of the rare collection, with priority on a busy machine | 18 | 73.5 | 52 M | 77,898 | 196 |
| The same [q], twice side by side | 72 | **Cut off after about 250** | | | |

The first meets the minute only because a thin segment has its 16 wanted events within one read. In a full one each is a request, so [the 250 s by arithmetic](small-pages.md#replays-on-real-nodes) stand, and the minute holds up to about 200,000 events.
The second would be 294 s for 72 hours, so **the goal of 300 is not shown**. In a profile rendering has 28%, decoding 22%, sending 14%, framing 7%, and the bucket's client and the collector about 6% each.

## A voter that catches up

`scenarios/catch-up.yaml` with 50 M accounts and pinned nodes [q], laid out [as before](catching-up.md#measured-again). Four other cores seeded a window in memory meanwhile. Frames had 5.6 KB, at 20,000 commits/s. The verdict was clean.

| Seconds | The voter | Live p99 of each 5 s, ms |
|---|---|---|
| 0 to 45 | Well, and from 20 s on away | 70 to 306 |
| 45 to 60 | It follows after 6.2 s, and has recovered from the log after 10.3 s | 76, 108, 170 |
| 70 to 110 | Empty. 5.7 GB arrive in 39 s, through a kill | 92, 93, **1,574, 392**, 132, 127, 109, 113 |
| 110 to 140 | It installs them and applies the log | **1,299, 280**, 176, 152, 88, 178 |
| 140 to 160 | It votes again | 78 to 109 |

Catching up from the log no longer stands out. But two stalls of 2 to 4 s came: one just before the kill, and one as the transfer ended.
The generator's own lag reached 1.27 s, with a p99 of 0.64 s, so the run cannot tell the relay from the machine. A probe's syncs on the voters' disk took at most 21 ms then, which speaks against the disk.
The second stall rose over four seconds, as did that of [the very first run](catching-up.md#measured).

## What is left

- Run `catch-up.yaml` with the generator on another machine, and trace the end of the transfer, when the source removes its links.
