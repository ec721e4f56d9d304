# Quiet hosts

Nearly all of 28,000 hosts send almost nothing. At a2066bc they decided how a small cluster met a fault: on three nodes of 2 cores, a leader that paused for a second
cost 18,000 handshakes, and one that was killed left the p99 at 30 s, with hosts still being dialled 45 s later (one run on a busy machine).

## A session's end keeps its sockets

The first plan was for each reader to offer its unconfirmed frames again. That needs the frames kept, and the triage core rebuilt. It is simpler to keep the core, and have the submitter keep each
payload until its receipt, as it already kept the claims for a new leader. A new session stores and submits those batches again under new numbers. One that had been applied is then a replay, which the sequencer knows.

The danger is a sequencer that has gone back to a backup while an ingest node stayed up: the next batch would move a cursor past lost events. So a new session first compares its hosts with the sequencer's.
If any is behind what had a receipt, the node drops everything and reads again from the committed cursors.

## Idle connections

`experiments/poller` kept a goroutine for each host, and only woke them in rounds, so it could not help the collector. Now a reader returns when its socket has no frame begun, and one epoll set starts it again.
Busy hosts take the same path: a second one for them would have saved a goroutine's start for each frame, and was not worth its rule. TLS survives this, since it keeps its state across a temporary error.

The guess that stacks were most of the collector's work was only half right. With none, stacks fell to under 1 MB, but a mark still took about 190 ms of CPU on a node with 9,300 hosts.
The heap has some 900,000 objects, and half of a connection's belong to `crypto/tls` and `net`. `GOMAXPROCS=2` in place of 4 changed nothing (one run each).

## A real loss

A survivor of three must dial 4,650 hosts, at about 500 µs each: 42% checking three ECDSA signatures, 15% X25519, and 15% the kernel.
Three ways were run on the kill of `loss-at-peak` with 500,000 accounts, at d3c2df7, on a quiet machine without AVX-512, two runs at a time on 16 cores each. All figures are p99s.

| | Small hosts, worst 10 s | All hosts, worst 10 s | The 15 s before the kill, worst 5 s | Memory before it | Connections in the run |
|---|---|---|---|---|---|
| Dial, through the work gate (chosen) | 5.6, 7.7, 5.2 s | 1.0, 1.6, 1.0 s | 246, 294, 188 ms | 1.5 GB | 37,600 |
| `experiments/resume`: tickets shared at no cost | 3.6, 4.8, 5.5 s | 0.9, 1.2, 1.3 s | 250, 640, 253 ms | 1.5 to 1.6 GB | 37,600 |
| `experiments/standby`: 70% of quiet hosts | 3.6, 2.6, 1.5, 1.6, 1.5, 1.9 s | 6.0, 2.3, 2.1, 1.2, 1.7, 1.1 s | 566, 2,035, 464, 515, 229, 363 ms | 1.8 to 2.0 GB | 63,000 to 68,000 |

The first two standby runs met a host that kept their cores waiting.

- **Resumption** saves the signatures and nothing else. It would also fail where it is needed: a stream stays open for weeks, and its ticket is good for minutes to days. Every node would have to hold every ticket.
- **Standby** is the only way that avoids the handshakes, and it does bring small hosts under 2 s. But everyone pays for it all the time: the cores were no freer during the loss, healthy latency about doubled,
  and every small server in the network gets a second connection. It is 170 lines before it handles a move or a restart well.
- A process of its own for quiet hosts was not built. It would hide them from the collector, but leaves each handshake to be made.

Only the smallest cluster has this problem. The dials for each survivor are the hosts over n(n-1): 1,500 with five nodes, and 540 with eight. And whatever else is made cheaper goes to the handshakes.
So the relay dials, with every core that live work leaves. The standby is the design to take up if three nodes of 2 cores must keep P4 for small hosts.
