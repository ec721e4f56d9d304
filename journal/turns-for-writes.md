# Writes take turns

## The problem

At ee316e5b a write to a live consumer never waited for the cores. Three failures had that one cause.

- **A consumer that fell behind got less.** Its blocks left memory after 4 s, and its work became `Rejoin`, which had a fifth of a full core. In `edge-overload` the deflated feed was 12 to 21 s late, and the plain one 0.5 s.
- **Returning consumers were not greeted.** In `lost-zone`, handshakes had 11 to 15% of one core of two. Their weight was high, but it counted only among jobs that wait.
- **Dials were slow.** In a profile of `loss-at-peak` they had about 15% of a survivor. They shared equally with `Verify`, and each verified event brings six times its cost in work that takes no turn.

## The design

1. Writes are a class of their own, `Send`, with twice the weight of `Verify`. Small ones are another, `Courier`, with half of that. Only the making of shared blocks never waits.
2. A consumer that has had the live feed keeps those two classes, however far it falls behind. It loses them once it has slipped by 0.5 s through its own socket.
3. `Dial`, `Greet`, `Admit` and `Rejoin` *rush*: each has a higher weight until it has had all cores for 2 s. That comes back in 20 s, so a flood gains little.
4. Cores are *short* once writes have stood in line for nine tenths of 250 ms. For the next 5 s a deflated form is sent plain, if under 17 consumers' worth of it is taken and the consumer seldom waits for its socket. A link that then fills is left alone for a minute.
5. `linkflate` deflates frames.
6. Nodes with one certificate share the keys of TLS 1.3 tickets.

## What each gains

These ran on a machine of 32 virtual cores (AMD EPYC) with two or three scenarios side by side, under TLS, with frames of 5.6 KB. Each figure is one run, and a worst-10-s p99. They came before the window on backlogs.

**`edge-overload`.** Plain messages here went only to late consumers of frames.

| | Worst class | The six classes of records | Edges' CPU, s/GB |
|---|---|---|---|
| ee316e5b | 29.9, 25.9 s | 21 to 29 s; 1.3 to 26 s | 2.04, 1.79 |
| Turns alone | 29.7 s | 2.8 to 6.2 s | 2.02 |
| With `linkflate` | 23.5, 23.5 s | 1.3 to 1.9 s; 1.1 to 5.0 s | 1.78, 1.79 |
| With plain messages, and no `linkflate` | 14.2 s | 2.0 to 2.3 s | 1.45 |
| With both | 16.0 s | 2.2 to 2.6 s | 1.50 |

Turns move the delay to those who take the most, and only less work shortens it. The guess that `linkflate` would leave plain messages no gain was wrong: a late consumer's blocks are deflated by its own edge, and not in turn with the others.
The chosen rule goes by the edge and not by the consumer. With turns, the consumers of a filtered feed are prompt, yet every event is deflated for them, which was about a tenth of an edge.

**`loss-at-peak`,** with only its kill and 600,000 accounts.

| The weight of dials, against 32 for `Verify` | All hosts | Small hosts |
|---|---|---|
| ee316e5b: 32 | 0.7, 0.9 s | 3.6, 3.6 s |
| 32, with turns for writes | 1.5 s | **6.9 s** |
| 32, and a longer line | 1.0 s | 3.9 s |
| 96, with P-256 in place of X25519 | 1.4 s | 2.9 s |
| 192 | 1.9 s | 2.9 s |
| 192, with P-256 | 2.5 s | 3.6 s |
| 512 | 3.3 s | 4.0 s |

The second row's guessed cause is that each of the 16 dials which may queue kept its place while it yielded to the scheduler. Now 64 may, and they give the place up first.
The choice is 112. A small host's events pass through the same pipeline, so more weight makes them later again. P-256 showed no gain, and was dropped.

The leader already lists a lost node's hosts by their recent events and then their accounts, and they are dialled in that order. It forgets a single event within a minute.
A host's cursor would remember longer, and might order the public network's abandoned hosts last. The simulator's hosts are all equally old, so that could not be measured, and was not built.

**`lost-zone`.**

| | All consumers | Worst class |
|---|---|---|
| ee316e5b | 5.4, 3.0 s | 5.4, 4.4 s |
| Turns | 1.1, 1.4 s | 2.2, 4.0 s |
| Turns, and `Greet` at 96 or 192 | 1.2, 1.5, 0.8, 1.1 s | 1.8, 2.9, 2.2, 2.6 s |
| Either, and narrow consumers resume their TLS sessions | 1.3, 1.5 s | 4.4, 2.4 s |

The worst class was the quietest, whose cursors are up to 10 s old. So `Rejoin` rushes too.

## Oldest events first

[A later design](oldest-first.md) took this up again, and is the one in use.

Equal turns put a whole overload on the widest consumers. By arithmetic, 15 s at 1.25 times an edge's cores makes them 6.8 s late, where serving the oldest events first would make everyone 3.8 s late.
So the line was sorted by the age of each write's events, with a head start of at most 1.2 s, which keeps the others within P4. This is `edge-overload` at 7,000 commits/s, on a shared machine, in the order of the runs:

| | Edges' CPU, s/GB | The whole feed | Deflated | Records |
|---|---|---|---|---|
| Equal turns (chosen) | 1.56 | 2.3 s | 2.3 s | 0.3 to 0.4 s |
| Oldest first | 1.61 | 2.6 s | **16.8 s** | 1.5 to 5.2 s |
| Equal turns | 1.79 | 9.8 s | 9.9 s | 0.9 to 1.0 s |
| Oldest first | 1.56 | 2.6 s | 2.6 s | 1.3 to 1.4 s |

At the same speed of the machine it gained nothing, and anyone who can fill an edge would delay all its consumers. The 16.8 s was probably a consumer that had moved, which got no head start.

## Session tickets

**They showed no gain here.** Resuming saves the relay one signature, and the simulator's key is P-256, whose signature is a small part of a handshake. One with an RSA key costs many times as much, which was not measured. A client must also keep its session, which Go's does only if asked.

| The keys follow from | Verdict |
|---|---|
| The cluster's secret | No. A ticket would let any stranger test guesses of a secret that may have 16 characters |
| Random bytes in the log | No. They would be in every backup, and would need a leader to change them |
| The certificate's private key, the certificate and the date (chosen) | Its holder can pose as the relay anyway, and a renewal ends all sessions. It needs no message, and outlasts a restart |

A ticket of TLS 1.2 holds the keys of its connection, so those keep the process's own random keys.

## `linkflate`

On recorded frames that its code was not fitted to, it made 3,697 bytes against the library's 3,683, in 26 to 29 µs against 46 to 64, on a busy machine.
zlib 1.2.13 inflated 60,000 mangled frames to the same bytes. The tests and a fuzzer check it against the standard library and klauspost's. A frame that must stand alone still goes to the library.

## What is not done

- **History is still compressed by each edge that needs it,** once, when the form was never live there and cores are not short. Its blocks have other bounds on each edge, and a maker would have to fetch them too.
- zstd has no plain form, and its consumers are not relieved.
- `edge-overload` and `loss-at-peak` miss their goals, for the reasons below.

## Beside ee316e5b, on starved cores

The two programs ran in turn, three times, under TLS with frames of about 5.6 KB. The three scenarios shared 32 virtual cores, which waited for their host for a sixth of the time that they ran, or more. The new program has [the window](one-window.md) too. Figures are worst-10-s p99s in seconds, and every run missed 2 s.

| | ee316e5b | c9d68b7a |
|---|---|---|
| `edge-overload`, worst class | 65.1, 36.9, 38.9 | 21.2, 23.7, 20.4 |
| Its worst class of records | 58.6, 30.1, 38.9 | 1.1, 1.0, 1.2 |
| Its plain whole feed | 51.2, 2.5, 2.7 | **20.8, 23.7, 20.3** |
| Live again within 5 s of the surge | No | No |
| `lost-zone`, all consumers | 22.6, 4.4, 3.7 | 1.0, 1.6, 1.8 |
| Its worst class (the quietest) | 22.6, 8.7, 4.3 | 2.7, 2.9, 2.6 |
| Its reconnects (1,111 are the lost edge's) | 1,113, 1,111, 1,112 | **2,102, 2,560, 3,058** |
| `loss-at-peak`, shortened: small hosts | 10.0, 6.5, 10.4 | 7.3, 6.7, 5.2 |
| The same: all hosts | 2.2, 2.0, 4.6 | **5.2, 12.2, 3.9** |

The rows in bold are worse than before. The plain feed now shares an overload from which it was spared. The further reconnects were not traced. For all hosts, the suspects are the rush of dials and the window, and they were not told apart.

## Rooflines

**`edge-overload`** gives each edge 100 µs for an event of the surge. On the machine above an edge took about 175, for 104 KB that it sends. Served in the best order, the surge's last event is then 11 s late, and 4 s would need 127 µs.
A profile on a shared machine had 37% in TLS and the kernel's writes, 19% in compressing records, 14% in taking in the feed and history, and 9% in JSON and picking. So even with no compression it would not reach 127 µs there.

**`loss-at-peak`** has a [floor of 2.2 s](slow-survivors.md#on-one-machine) for the last host, with the feed stopped. The best weight gave 2.9 s. The rest of a survivor's first seconds is spread thinly: on the new leader a collection took 14%, and the leader's own jobs and state 15%.

## Lines

Outside tests, the turns and the plain messages added 283 lines and deleted 59, `linkflate` 376 and 5, and the tickets 89 and 7.
