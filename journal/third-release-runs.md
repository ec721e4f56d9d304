# Runs of the third release

Old is a2066bc. The pairs alternated, three times, on 32 cores without AVX-512. [Performance](../docs/performance.md) has their figures.

| Scenario | New | Changes to it |
|---|---|---|
| `loss-at-peak`: three nodes of 2 cores, whose leader is paused for 1 s and later killed for 15 s | 1b52148 | 300,000 accounts, 50 s, and 16 cores, beside the next. The host kept the cores waiting in the first pair and in the last new run, which are the worst |
| `overload`: the same nodes | 1b52148 | 300,000 accounts, and 20 s of overload |
| `records-crowd`: three nodes of 4 cores and 300 consumers | 86358af | None |
| `scenarios/drain-crowd.yaml` | acf9ba0 | None. It failed P4 twice, and was not run again after the change below |
| `forty-late`: two edges of 3 cores | d249c49 | 225 s of 270. The live p99 was 206 to 385 ms for the first 5 s of the laggards, and about 50 ms after 10 s. Six hours of records would take 27 to 35 minutes |

## The work gate first made overload worse

At eb6897b the relay carried 12,000 commits/s of an overload where the old one carried 7,500, but small hosts' p99 was 60 to 72 s against 22 to 41. Rendering waited for a slot behind verifying, and yielded after each block.
On full cores a form got fewer turns than there were blocks. So the relay went on reading while its consumers fell out of memory, where they became replays and got less still.

The rule is to finish work before admitting more: rendering for live consumers never waits. In one pair of runs at 17,000/s, consumers' lag fell from 13 s to 0.18 s, and small hosts' p99 from 13 s to 0.42 s. Carrying more had looked like a gain, and was the fault.

The same change lets 16 dials queue for the cores in place of one, since small hosts had waited up to 54 s after a kill. That half is not proven: one pair on a faster processor was worse with both changes, at 2.6 s against 1.1 s, and 4.5 against 3.4 s for small hosts.
Without AVX-512, two nodes of 2 cores have next to nothing to spare at the peak rate, so whatever the handshakes take is owed to everyone else.

## The soak

`scenarios/soak.yaml` at 22743c1, on 12 pinned cores of a busy machine, with 1.5 M accounts, for 40 minutes: a rolling upgrade from a2066bc, 202 faults and 14.5 M events. The feed never stopped for good.
The largest node stayed between 2.5 and 3.5 GB, the median latency of each 40 s between 18 and 103 ms, and the relay used 5.2 cores on average.

**The checker failed it.** Thirteen accounts that moved and moved back lost two commits each and got a `#sync`, with no evidence in the record that the relay was behind. That was not traced.
Small hosts' worst p99 was 115 s, and hosts overran their replay window, of 4 GiB a part, ten times.

## Others, at 1b52148, one run each

| Scenario | Worst p99 |
|---|---|
| `partial-partition`, `drain`, `stalled` | 992, 678 and 39 ms |
| `degraded`, `rolling-restart` | 915 and 169 ms |

An independent recorder passed its 24 scenarios of faults, at about 200 commits/s. At 86358af it had failed one: commits that were parked at the moment of a backup gave way to a `#sync` after the restore. That is documented, and not fixed.
Eleven of the 13 strangers passed on four busy cores at 86358af. `invented-hosts` and `no-body` took 355 and 395 ms there, and 15 and 33 ms on eight quiet ones at 1b52148.

Plain overload, pauses and laggards got better. The CPU for a commit under a crowd did not: a profile has a fifth in rendering, a sixth in system calls and a seventh in verifying.
