# The bad day, with one load control

All runs have 30,000 hosts under TLS, 6,000 commits/s, 260 live consumers and 40 laggards, a bucket and the default `--directory-outage`. All eight nodes read hosts, store and serve. With the floods, frames average 6.4 KB.
The [earlier runs](soak-and-bad-day.md) lost commits and stopped the feed. None of these did: every violation was of latency.

## What the rehearsals found

They ran on one machine of 32 cores, the first two at two fifths of the size.

| Symptom | Cause | Change |
|---|---|---|
| After the directory's outage consumers fell minutes behind, and stayed there | Once most were 30 s behind, none counted as live. The budget then had no signal, and let a flood's backlog in at 44 MB/s a node | Every reading consumer counts towards the median |
| Healthy hosts stayed 5 s late for 40 s beside a flood | A frame of 1 MB overdrew the budget for everyone, so it was shared by turns and not by bytes: 16 KB/s of 1 MB/s in the model | The overdraft is the host's own |
| A node with a lossy link was demoted three times in 30 s | Idle, it passed the same test that it had failed under load, and busy peers made that test easier | A demoted node must match its peers |
| Consumers of deflated frames fell 10 s behind in a flood, with no fault | The flood took the budget up to where the median consumer was 90 ms late: about 24 MB/s. The dearest form has a twentieth of the consumers, so no percentile saw it | One host gets 750 MB/s of fan-out at most. The worst 10 s of the faults went from 45 s to 1.2 s, with three more cores for the simulator too |
| A part of the simulator was killed at random | The thread that had started it ended, after it had watched a slow disk | That thread stays |

The scenario changed in two ways. The greedy hosts send 50 frames of 1 MB a second, where they were set to 1,000: that overran their own replay window, which makes any run invalid.
And the directory's outage is timed as a total outage is, since the feed now waits for it.

## Whole runs

| Where | Commit | Accounts | Outcome |
|---|---|---|---|
| One machine, 21 cores for the relay | 9e01e6e | 1.5 M | At most 1.2 s through the bad link, laggards, floods, two lost disks and the bucket's outage. **Failed** after both drains: 10 to 80 s for consumers of deflated frames |
| Eight machines of 4 cores | 656d3a0 | 15 M | **Failed.** Consumers of the whole feed were 2.7 s late before any fault and minutes late later, and four got `ConsumerTooSlow`. Up to the directory's outage the first consumer's p99 was mostly under 1 s, and 5 s at worst. Two machines were away at once, and the power was cut late |
| Eight of 8 cores, with no replacements | 86358af | 1.5 M | **Failed.** Up to the directory's outage the first consumer's p99 was at most 1.4 s, and the median at most 280 ms. Some consumers of the whole feed got half its rate from the first second, with cores to spare. That was not traced |

## What is left

**The slowest tenth slips in every drain, and is slow to return.** The budget follows the median, as it was meant to, and a drain runs the edges' cores full. Consumers of deflated frames need half a core each, since hardly any other on their edge shares the form.
They are still behind when the hosts have caught up and the limit applies again. Whether the edge or the simulator's inflating held them back was not separated.

**Eight edges compress everything eight times.** That is a third of the relay's CPU in the mixed crowd. The layout that uses all eight links therefore runs out of cores. The next step is to send each compressed form down the tree, or to give each form to two or three edges.

**The network's total is not what made whole feeds fall behind.** A slow link between two given machines may be. With no relay, eight machines of 4 cores sent 4.4 GB/s over plain TCP, 450 to 700 MB/s to each of eight readers. At 1.2 GB/s, streams paced like the crowd's, 33 MB/s among them, were at most 178 ms late (one run of 15 s each).
The crowd takes about 2 GB/s. But in the overloaded relay the network's tunnels took about a core of each four, and the relay got 2.2.

## With the window

One unchanged run of 3821b9cb on 32 cores, with a little other work beside it. Nothing was lost in 3.29 M events, and the generator was 9 ms late at p99. It failed.

| | 3821b9cb | ee316e5b, in an earlier run |
|---|---|---|
| Worst 10 s of every class | **2.7 to 3.2 s**, ten seconds after the leader lost its disk | 0.65 to 0.83 s, and **11.3 s** for the deflated whole feed |
| The drain after the kill of all | 6,900 commits/s, and 173 s | 10,800, and 103 s |
| Consumers behind the first in a drain, p99 | **3.2 s** for some of the deflated whole feed | |
| Hosts that had caught up | **2.1 s**, and 1.5 s | **2.1 s** |
| Exports | 47 GB for two greedy accounts, and **7.7 GB** for the rest | 30 GB for those two |
