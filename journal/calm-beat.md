# The calm beat, and an idle node

## The problem

Within the public limit, a small node synced 50 batches a second, which then all waited for one poll. And an idle node with 2,000 hosts took 0.07 cores. The goals were 20 syncs a second and 0.12 cores at 400 commits/s, and 0.02 cores idle.

## The beat

While under 1,500 events a second all wait for polls, the leader's `Tempo` gives a beat of 105 ms, which is a seventh of a poll's gap. Each poll begins 8 ms after a beat, so a known account waits no longer for it. Lookups share a sync every 50 ms. A new account waits up to a beat longer.

A prototype had the long beat whenever polls were paced. Its drains fell to between 26,000 and 52,000 commits/s, and it added its wait under `--directory-lag` too. Going by the rate avoids both, and a term begins with the short beat.

All figures are from a shared machine, where ee316e5b took up to twice the CPU time that it takes on a quiet one.

| One node of two cores, 2,000 hosts, TLS, ten consumers; one run, side by side | ee316e5b | Now |
|---|---|---|
| 400 commits/s: syncs a second | 54 | **17** |
| The same: cores, with a rewrite under way | 0.32 | 0.27 |
| Idle: cores | 0.109 | 0.084 |

| A paced drain of 250,000 commits, alternately; thousands a second | ee316e5b | Now |
|---|---|---|
| With the calm beat alone: the steady part | 53.9, 54.7 | 54.5, 54.6 |
| Later, on a busier machine and with the new window: overall | 43.1, 39.2, 28.5 | 45.2, 45.5, 25.4 |
| The same: the steady part | 49.7, 46.7, 32.6 | 43.2, 46.8, 40.3 |

**Both goals for cores are missed.** By those ratios a quiet machine would show about 0.15 and 0.055.

## Dozing, which was not kept

A lone node whose feed stood still rounded its ticks of 20 to 50 ms up to 100, and more jobs shared a wake-up. Idle, it took 0.053 cores against ee316e5b's 0.076, and made 485 context switches a second against 1,092. That is still far from 0.02, and several simulations of lone nodes failed with it. They were not traced, nor run without it.

What it still spent, by one profile:

| Share | Work |
|--:|---|
| 26% | The scheduler and its monitor |
| 15% | Repair's and ingest's rounds of all hosts, each second |
| 9% | The leader's rounds of all hosts: moves, traffic, disk use, reviews and dormancy |
| 9% | The collector |
| 6% | Pings and pongs |

So 0.02 needs those rounds to follow changes and deadlines, and not every host.
