# Ingest

## The problem

One node reads up to 30,000 hosts, any of which may be idle, hours behind, broken or hostile. It must verify on every core even when one
host sends everything, keep each account's order, and never let a cursor pass an event that nobody has claimed. Its own share of a commit should be about 12 µs.

All figures are from one 32-core Xeon VM, Go 1.26, over loopback, in the pure Go build. Other work shared the machine (load average 23 to 173),
so rates are pessimistic and tail latencies are noisy. Frames average 5.0 KB unless it says otherwise. Options without numbers were reasoned about, not built.

## One loop that owns every decision

| Option | Why not |
|---|---|
| Each reader verifies its own events | One host gets one core |
| A worker for each hash of the DID | A busy account gets one core, and one that waits for the directory blocks its neighbours |
| Readers and verifiers share state under a lock | Fewer hops, but the rules could no longer be tested without goroutines |

So readers parse, one loop owns a pure `triage.Core`, and verifiers take groups of up to 16 events from any accounts. Order is restored at the
front of a line for each (host, account). The loop never touches a frame's bytes.

| CPU a commit, from profiles | Reader, with the socket and parsing | Loop | Packing and checksum | Sum |
|---|---|---|---|---|
| `BenchmarkOneHostsBacklog`, 2.8 KB frames, fake store and sequencer | 5.8 µs | 1.1 µs | 3.6 µs | 10.4 µs |
| The whole relay, one host, data on tmpfs | 7.9 µs | 2.6 µs | 3.9 µs | 14.4 µs |
| The whole relay, 1,000 hosts, all accounts new, load average near 100 | 16 µs | 6.4 µs | 7.2 µs | 30 µs |
| The whole relay at 6,000/s, 1,000 hosts | 43 µs | 17 µs | 7 µs | 66 µs |

The benchmark reached 97,500 commits/s with `-cpu 8`. The whole relay on 8 cores drained 38,000/s from one host and 36,000/s from 1,000, but got
only 5 to 6 cores' worth of time. The 12 µs goal is missed. At 6,000/s there is nothing to group, so each event pays for its own wake-ups.

## Memory is paid for until the receipt

A reader pays for an event from a budget, and gets that back with the sequencer's receipt. One mechanism then covers slow verification, a slow
store and a missing leader. Live and late events have 48 MiB each, and one host at most 32 MiB. Each reader waits for one event at a time in a
first-come queue, which makes hosts take turns.

Paying before the frame is read would bound memory more tightly, but a dozen hosts that announce 5 MB and then trickle could hold a whole budget.
Frames up to 64 KiB are therefore read first, and larger ones share their own 128 MiB while they arrive. Such hosts can still delay other hosts' large frames.

An idle host costs 23 KB of resident memory in the whole relay, without TLS (45 MB with 10 hosts, 387 MB with 15,000). The goroutine's stack is 8.7 KB of it.

## Batches

An event goes at once unless a batch closed within the last gap. A batch also closes at 2 MiB. At 6,000/s from 1,000 hosts on 8 cores, three rounds, alternately:

| Gap | p50, ms | Relay CPU, µs a commit |
|---|---|---|
| 1 ms | 11.1, 19.7, 14.1 | 400, 328, 377 |
| 4 ms | 13.7, 21.8, 10.0 | 304, 319, 333 |
| 10 ms | 19.8, 70.0, 14.2 | 279, 310, 301 |

1 ms cost more CPU in every round, and its gain in latency was lost in the noise. 10 ms was slower in every round. 4 ms was kept.

## Waiting for the directory

- **A doubted event asks the sequencer first.** It follows the change feed, and that question is batched and needs no budget.
- **A forgery is refused as soon as a later commit verifies with the key that it fails.** Letting the real commit overtake it would have worked too, but the
  forgery would hold the cursor for 30 s, and an `#account` between the two would have no clear place.
- **An invalid event waits for its account's identity like any other.** A refusal marks only an account whose host is known, so an invalid first commit would otherwise vanish.
- **An account over its share loses its newest events, and one refusal stays in line for them**, for the same reason. The first rule did this after any
  2 s wait, which was wrong: a cold start of 12 nodes on an overloaded machine lost 1,203 commits, most likely to it. A slow lookup now pauses the host. Only 30 s
  of failed lookups, with the host paused, cut an account. Likewise doubted events are refused early only when they themselves fill 16 MiB of their host's share.
- **A `did:web` server gets ten minutes.** Waiting without end is right for the directory, but one dead domain would hold its host's cursor for good.
- **Only lookups that teach nothing cost the host.** The first rule was a flat 100 a second. By arithmetic, 50,000 made-up DIDs would then pause their host's real accounts for
  eight minutes, even with a directory next door. A failure now costs a quarter of its round trip, between 0.2 and 10 ms. A far directory still sees 100 a second.

The first `Tick` visited every waiting account ten times a second. A test with 20,000 of them timed out under the race detector, which showed that one flooding
host could slow the loop for all. Each host now gets 512 visits a tick.

In `scenarios/fairness.yaml` (an import of 20,000 records, then 5,000 forgeries/s, then 5,000 unknown DIDs/s) the worst 10 s p99 was 41 ms and the checker was clean.
An earlier run, in which the load generator itself lagged by up to 189 ms, gave 1.2 s.

## Streams

- **Dialling one event early makes quiet hosts look outdated.** If the last event is older than the host's window, the reference server answers `OutdatedCursor`
  although nothing was lost. So that answer first leads to a dial at the cursor itself, and only a second one starts an epoch.
- **An event below the cursor is passed on**, since the sequencer knows a replay. It means a reset only if its time is newer than any seen so far.
- **A poison frame is stepped over in place** on the fourth try. Dialling past it would need a guess at its seq, and hosts leave gaps.
- **Backlog credit is needed only to catch up.** An event's age cannot tell a backlog from a slow clock. So a late event waits for credit no longer than it takes
  for its host to stay as far behind as it is. Late events can therefore exceed the leader's rate by those hosts' natural rate.

In `scenarios/restart-storm.yaml` (four nodes on the one machine and disk) 30,000 hosts were connected 4.7 s after the restart. 800,571 commits drained at 32,000/s, and
hosts that had caught up held a p99 of 1.3 s meanwhile.

## Details that left the manual

- An offline host is dialled for ever: about once a minute, and at most 50 a second for each core. `requestCrawl` or `hosts add` ends the wait, and replaces a connection that has been silent for 15 s.
- A host that answers no ping is disconnected within about 30 s. One that goes on giving none is dialled again after 90 s of silence, or after ten minutes if that connection has brought no event.
- A frame that cannot be read is passed over after three more dials, and the host is swept.
- A host's events count only under the name that the directory has for it.
- A host that resets its stream is read from its oldest event.
- An imported host is read from its next event, if that comes within about 10 s of its first connection. Otherwise it is read from its oldest, like any new host.
- A silent connection is replaced only once a new one is open, or once the host has refused a second for 50 s.
- A host that an account moves to is added, if it passes the checks of `requestCrawl`.
- New hosts are refused beyond one for each 4 KB of the leader's `--memory`. Beyond 200,000, only an operator can add any.
- A host that never had an account, an event, a ban or a limit is forgotten after a day offline.
- Anyone can add a removed host again. Only a ban keeps it out, and lifting that ban adds it again if it has accounts.

## Dead hosts

An import of 20,000 dead hosts stalled a lone node on two cores, which then declared itself down: each was redialled about 15 times in its first 30 s.
Three runs each, in turn, of 20,000 closed loopback ports imported under 500 commits/s, with the relay on two cores of a shared 32-core machine under a load of 50 to 100:

| Design | p99 in the worst 5 s |
|---|---|
| Redials of hosts that never worked capped; first dials not | 797, 710, 627 ms |
| A queue for each standing, and failed first dials of an import keep their slot for 100 ms (chosen) | 175, 76, 115 ms |

In the 5 s before the import the runs had 16 to 171 ms. A cap on all first dials would also slow a failover and a restart, so only failures are rationed, and only a fresh import
has its first dial in that queue. A host counts as recently working by its stored load, not its cursor: otherwise hosts that died long ago would all get the quick redials at every restart.
