# Strangers

## The problem

Eight inputs that anyone can send stopped a node or took unbounded memory, disk or files. In each, a shared budget was first come, first served, or something lay outside every budget.

## Memory

| Option | Outcome |
|---|---|
| Reserve a frame's announced length | The old way. 27 hosts that announce 5 MB hold the budget for nothing |
| Let a host hold only a fraction of what is free | Not built. Hosts that come one after another and never let go still shrink the free part geometrically |
| A slow lane with reservations for hosts that were evicted | Not built. One false eviction would queue an honest host behind thousands for hours |
| Charge as bytes arrive, leave headroom by size, evict the largest lasting holders, and double their wait | Chosen |

A holding counts only if it lasted a whole sweep of 50 ms, so a large frame that passes through is safe. Among equals the newest is evicted, so that slow honest frames can finish.
A frame of up to 8 KiB touches no counter of the pool but one load. A larger one is copied once for each fourfold growth.

Two guesses were wrong.

- That the largest holder is the guilty one. With 3,000 unfinished messages nearly all were stuck at the same small size as the healthy hosts' frames, and about 30 healthy connections were cut: 2,291 and 4,582 ms. Hosts that have delivered an event now come first. The same change capped the simulated strangers' send buffers, which had taken 63 GB through the shared cores, so the gain to 46 ms belongs to both.
- That a host's window can be large from the start. 130 hosts with a dead `did:web` filled the live budget before their first lookup failed: 254 ms. With 64 KiB until the first stored event it is 17 ms, again with the smaller send buffers.

Delivering one event is cheap, so a stranger can earn the preference. It loses it at each eviction, while its wait doubles. No scenario plays that.

## Disk

A limit on each host's rate, from free room over retention, needs no memory of use. But it is the same for all, so after a flood it strikes the honest hosts too. It was not built.
Instead each host's use is estimated with one decaying number, kept in the sequencer's state, and compared with what is free once that is under a fifth.
The first limit, all that is free, failed: ten equal floods left an eleventh of a 1 GB disk, the rewrite into segments found it full, and the feed stopped. A quarter of what is free passes the same scenario.

A ban frees nothing, since the stored events have seqs. The remedy is that the disk never fills. [Shares](disk-shares.md) have since replaced this rule.

## Pings

A missing pong counts only against a host that has given one, which the first ping after connecting shows. In `scenarios/no-pongs.yaml`, 200 hosts, of which 100 answer none, had 200 connections in 40 s.

## Hosts found through moves

The state machine cannot ask a host anything. So a move makes a row that is neither read nor listed, under which the account is marked as before, and the leader admits it with an ordinary crawl command.
Ids are dense, so a row is used again only if no event of its host was ever judged: no account can then remember the id.

## Details that left the manual

A request's headers may take 640 KiB and 10 s. Requests of over 8 KiB take turns, for which each waits up to 10 s more, and one that stalls for 1 s while another waits is cut. A feed's URL may have 100 different parameters.

When memory is short, the hosts that use the most are disconnected and dialled again later. Large answers of hosts, and large messages of consumers, take turns: one that stalls for 2 to 3 s while another waits is cut. So do the pages of hosts that list more accounts than the relay knows there: a sweep that keeps one for a minute while another waits is made again later. The header of a host's answer may take 16 KiB. Below 1 GiB, a node fetches one large export at a time.

A node needs a file for each host and consumer. With a limit of 65,536 and 4 GiB it can read 30,000 hosts, and with 1,024 only 420. Further hosts move to another node, or take turns while health warns. 10,000 consumers need 2 GiB of `--memory` and a limit of 13,000, or 17,000 on a node that also reads hosts. Further consumers get 503. At most 256 connections to the cluster port may be in their handshake, and the oldest gives way.

## Figures

`make strangers`, and the same with a tenth of the strangers. One node with `--memory 1GiB` shared 4 cores with the simulator, on a machine of 32 cores with a load average of 14 to 62.
The load was 1,000 commits/s of 5.5 KB; 2,000 for the hang-ups; and 200 of 72 KB for slow frames and unfinished messages. Each figure is the healthy hosts' worst 10 s p99 in ms, and then the peak resident MB, from one run at c43de3c (* at d0a169e).

| Scenario | Small | | Large | |
|---|---|---|---|---|
| `slow-frames` | 27 and 150 hosts | 12, 461 | 270 and 1,500 | 54, 586 |
| `dead-web` | 13 | 16, 587 | 130 | 17, 698* |
| `unfinished-messages` | 300 | 54, 480 | 3,000 | 57, 670 |
| `unfinished-frames` | | | 8,000 | 122, 714 |
| `repeats` | 1 host, 10 MB/s | 17, 432 | 10, 100 MB/s | 14, 407 |
| `large-records` | 1 host, 100 MB/s | 27, 578 | 10, 100 MB/s in all | 47, 644* |
| `no-body` | 2,000 | 24, 302 | 15,000 | 38, 475* |
| `too-many-hosts` | 3,000 | 28, 379 | 15,000 | 341, 229 and 190; 714 |
| `hang-ups` | 64 | 55, 663 | 640 | 235, 702* |
| `invented-hosts` | 3,000 | 17, 438 | 30,000 | 23, 478 |
| `expired-cursor` | 1 | 36, 324 | 10 | 11, 344* |

The first of the three large `too-many-hosts` runs missed the 250 ms. Its worst seconds came before the strangers began, and the cause was not found.
An earlier large `no-body` run gave 344 ms, when all 15,000 clients dialled at one instant from the consumer's own process. They now start over 1.5 s.

A model-run review ran the scenarios again without the capped buffers and the spread dials, once each, at a load average of 40 to 90.

| Input | Worst 10 s p99 in ms | Generator's lag, p99 |
|---|---|---|
| 2,000 without a body, at once | 176 | 12 |
| 15,000 | 347; 544 with the relay on 2 cores of its own | 7; 12 |
| 300 unfinished messages | 531; 130 with the relay on 2 cores of its own | 95; 2 |
| 3,000 | 998; 1,120 with the relay on 2 cores of its own | 356; 412 |
| 130 with a dead `did:web` | 79 | 1 |

So the reported sizes can pass without either change. At ten times the size the simulator itself stalls, and those runs say little of the relay: that needs strangers on another machine.

Two scenarios were milder than the reports. `repeats` now has a host at 1 GB/s, and passes. `large-records` with one host at 300 MB/s fails: the flood stops at four fifths of the 1 GB, the honest load uses up the rest, and its largest host is delayed from the 28th second.
A disk of 300 MB was filled before the limit arrived. After a ban and a restart the feed went on in the last 1.5 MB, and a redaction had no room to work. On 500 MB, with the host limited to 40 events a second, a redaction freed all of its 404 MB.

Under `no-body` with 1,024 files the port takes about 400 connections a second, so a new client waits behind the flood in the kernel's queue. Consumers that are connected are not touched.
