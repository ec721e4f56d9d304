# The tail at the full load

## The problem
On separate machines, the full load had a worst-10-s p99 of 204 ms against a limit of 150, and nobody knew which machines made it. The guesses were the
sequencer's compactions and collections, and the batch gap. All were wrong.

## Tracing it
The checker now splits each latency in two: until the first consumer has the event, and each consumer's lag behind that. The first part had a p99 of 38 ms
in nearly every 5 s window of every run. All of the tail was fan-out, and it had two shapes:

- every consumer of one edge, and of the edges below it, late by the same 100 to 200 ms: a stall of a link in the tree;
- one consumer late by 200 to 900 ms: a stall of its own link.

A bare TCP program, sending 30 MB/s on a schedule, then measured the machines without the relay:

| | |
|---|---|
| Between one pair of machines | 90 to 150 MB/s for three pairs of six, whatever the number of connections; over 450 MB/s for the others |
| From one machine to eleven | 330 MB/s from 1 core, and 660 MB/s from 2 or 4, with a p99 under 15 ms |
| Receiving | Costs two to three times the CPU of sending |
| 300 streams, laid out as the edges and consumers are, for 45 s | p50 1 ms. The p99 of 10 s windows was 6 to 73 ms, and 4 streams had a p99 of over 1 s |

So two consumers that share both their edge and their machine can starve each other, and the numbers of edges and of consumers' machines should have no common factor.
A first small run, with up to three on a pair, had two consumers 30 s behind. That probably explains the "slow pair" in `small-machines.md`.
Stalls of the last link are beyond the relay's reach. Stalls in the tree are not.

## Hedging the tree

| Option | Outcome |
|---|---|
| Give a parent up sooner | Not built. Every stall would move an edge for 30 s, and unbalance the tree |
| Always follow two parents | Not built. It doubles the tree's traffic, on the links that are the trouble |
| Hedge after a silence | Not built. A stalled link mostly trickles, and a quiet feed is always silent |
| Ask a standby for its head, and follow it too while the parent is 10 ms behind | Chosen. It costs a small call every 10 ms |

The source is still judged by its own progress, or a hedge would hide a parent that should be left. Asking for a head starts no feed, so an idle edge stays idle.
Hedges are rationed, because an edge whose own link is full would otherwise make that worse.

Runs of 60 s at the full load, in turn, on 25 edges of 4 cores. Milliseconds:

| | p99 | Worst-10-s p99 | Small hosts |
|---|---|---|---|
| No hedge, CUBIC | 394, 172, 96 | 570, 477, 206 | 614, 373, 138 |
| Hedge, CUBIC | 58, 62, 64 | 103, 121, 167 | 108, 94, 195 |
| Hedge, BBR | 101, 111, 53 | 250, 190, 62 | 262, 198, 52 |

Before these, without the hedge, BBR gave 493 ms in two minutes and CUBIC 253 ms in 45 s; and a first run with the hedge and CUBIC gave 124 ms.
One more run is void: the bare program's 9 GB/s overlapped it by mistake, and both fell 20 s behind. So the network could not carry twice the load.

## CUBIC
BBR paces each burst, and cuts its window to four packets for 200 ms every ten seconds unless it sees a new lowest round trip. That is 2% of the time, which a p99 notices.
CUBIC was better in three pairs of four, but the best run of all was under BBR, so the machines' own noise is as large as the effect. The change was made
when only the first three pairs were in, and its commit message claims more than the four show. It stays for the mechanism and because CUBIC is Linux's usual default.
It applies only to peers on private addresses: over a long and lossy path BBR may be what carries the feed at all.

The first version changed each consumer's socket after `accept`, although `edge.md` had found that such a socket goes on pacing. Its edges took 0.90 to 0.93 CPU-s/GB, against 0.74 to 0.75 with CUBIC
as the system's default and 0.76 to 0.78 with BBR. Its three runs of two minutes gave 149, 221 and 134 ms, and 127, 299 and 151 ms for small hosts. Now the listener has CUBIC, and public peers are changed back.
The hedge itself costs about 0.08 CPU-s/GB: the runs without it took 0.63 to 0.69.

On a second set of machines, with at most two consumers on each, edges took 0.85 and 0.87 CPU-s/GB. The machines differ, so the gain is not shown.

## A parent that stays late
There, one run had 370 ms: for 15 s a root was slow, and two of its children stayed about 350 ms late. Their hedges were used up after 2 s, and the lag was under the 400 ms
at which a source is left. An edge whose hedges run out now makes its standby its source, at most every 5 s. The next run had 138 ms, and 155 ms for small hosts;
one run does not show that the change was the reason. Two runs before these were ended during their final replay by a mistake in their schedule, and have no verdict.

What is left is the last link, and whole edges that stall. The relay cannot hedge those: a consumer could, by reading two edges.

## A thousand machines
There was machine time for one run, and starting the machines took over half of it. A first request for all 1,000 at once was not met; later they were started in three groups,
with the import of the identities running meanwhile.

| Option | Outcome |
|---|---|
| About 800 machines, edges of two cores, the full rate for ten minutes | Not run. The full rate had been measured already, and the open question was the number of machines |
| 1,000 machines, edges of one core, half the rate, for as long as the time lasted | Chosen. It lasted 411 s of the ten minutes planned |

The half rate came from arithmetic: an inner edge sends six or seven feeds, and one core had sent 330 MB/s with nothing else to do. The busiest edge was then 76% busy, so the full rate would not have fitted.

The guesses were that first packets between 1,000 machines would delay the dialling, and that four levels of tree would add up their stalls. Neither showed: 30,000 hosts were connected
in 6.5 s, with four redials in the whole run, and each level added 3 to 5 ms to the p99 of a consumer's lag. The leader, with 101 nodes, was about as busy as with 36 at twice the rate.

The tail differs from the full load's. In the worst 10 s the first consumer's p99 was already 90 ms of the 116, so that stall came before the tree. It was not traced.
An edge cost 2.5 CPU-s/GB, three times as much as at the full load, probably because it takes in a whole feed for only three or four consumers. Few large edges are cheaper than many small ones.

The progress lines showed a p50 of 53 ms throughout, against 28 ms in the results. They compare the first consumer's clock with the hosts' uncorrected, and that consumer's
corrected lag had a p99 of only 12 ms, so the difference is taken to be its clock. The offsets themselves were not kept.
