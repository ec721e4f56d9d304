# Herds, and who a drain waits for

## The problem

On separate machines the bad day failed in three ways that all ended with a few edges crowded and the rest idle.

- A lost edge's consumers all go to the next in their list. Its link filled, which fails the largest streams first. They are a tenth of the consumers, so "most are falling behind" never held, and nobody was closed.
- The queue in that link had the edge demoted, which sent both crowds to a third. Five edges fell in 16 s.
- After a power cut all 300 consumers went to the three edges that answered first. The drain slowed to what those could bear, 6,000 to 7,300 commits/s. So nobody was late, and nobody moved.

Before that, consumers of deflated frames had slipped by up to 80 s in drains. They are a twentieth of the crowd, and no percentile that the budget followed could see them.

## The rule

Consumers are weighed by their bytes: one of the whole feed counts as twelve of records. What counts for each is the ground that it has lost, so that a replay which gains is no signal.

| Who has lost ground | What follows |
|---|---|
| Any live consumer, while it waits for the edge and not for its socket | The drain slows, at about half a second |
| Those with a tenth of the bytes, on two edges | The same |
| Those with a fifth of an edge's bytes, by 75 ms | An edge above its share of the weight closes them, the heaviest first. That is sooner than the drain slows, so it cannot hide a crowd |

An edge with half again the mean weight is demoted for its link only at 250 ms.

## Options

One machine, five edges whose links `tc` limited to 105 MB/s, 156 mixed consumers at 3,000 commits/s, and one node killed. One run each, on a busy machine.

| | Worst-10-s p99 |
|---|---|
| As it was | 17 s |
| Close those that are half a second late, once they have a fifth of the bytes. Shares by number | 9 s: the heavy ones moved as a gang, to an edge that had its share by number |
| Shares by weight, from 75 ms (chosen) | 0.22 s, with four consumers closed |
| Shares by the bytes really sent | Not run. A full link sends no less for closing someone, and catching up would make the next edge look crowded |
| A random order of edges for each simulated consumer | Refused. It [once hid](drain.md) this very fault |

A consumer that knows only one edge must not be closed for ever. It used to be spared if it came during the overload, which spared the whole herd. Now it must have stayed for half of the overload, which closes it eleven times in an hour.
