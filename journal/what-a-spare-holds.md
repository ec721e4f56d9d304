# What a spare holds, and when an edge is ready

## The problem

[An edge with no consumers follows the feed](spare-edges.md), to be ready for a crowd. Two bugs pulled opposite ways. It took too much for a narrow link (*unused edge*), and yet it reported ready before it had anything (*cold edge*). On full links the first also [undid the gain of selections](only-the-proofs-wanted.md#what-each-change-gains).

## The rule

A spare's bytes are for nobody yet, so they take only room that is free. `edge/spare` decides.

| | |
|---|---|
| What it takes | Records. Proofs only if the peers that it asks have 100 consumers of frames. A few of those are busy, so they have missed little |
| How | On the connections of history, which yield to the feed. The stores answer from memory. It races nobody |
| If it stays a second behind | It takes a level less, down to nothing, and tries again after a rest that doubles up to a minute |
| When it is ready | 10 s after a start or a demotion, since no cursor is older than the last notice of progress. At once if the others have no crowd, or fewer than half of the peers that it asks are warm |

Only health and readiness wait. A consumer that comes all the same is served.

## What failed

| Option | Outcome |
|---|---|
| Stay on the live connection, and take less after 150 ms of lag | The node was still demoted, within a second. The stores had queued over a second of bytes in front of the probes by then |
| Excuse a spare's late links at the leader | Not built. It would delay the verdict on a node that also stores and reads hosts |
| Fetch the last 10 s at the start | Not built. It is quicker than waiting only where the link has room for several feeds, and a zone's return is when it has none |
| The leader counts the consumers of frames | Not kept. The spare must ask its peers anyway, whether they are warm |

## What it costs

- With 100 consumers or more, a rolling restart that waits for health takes 10 s longer for each edge.
- A consumer of frames that moves to a spare waits for its proofs to be read from the stores.
- A spare that has had to take nothing is ready all the same, and cold. So is any edge for a client that ignores readiness, though it now fetches an eighth of the bytes for a crowd of records.
