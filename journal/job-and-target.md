# The job and the target

## The problem
Every app on the network reads one relay's feed. A commit that the relay loses is missing everywhere, and a forgery that it
passes is indexed everywhere. The reference relay forwards breaks in a chain, does not fsync, and runs on one machine.

## What counts, in order
1. **Completeness.** No lost commit, no stuck account, no resync for an account that had no fault. The checker counts an
   undelivered commit as infinitely late, so speed cannot be bought with loss.
2. **p99 in the worst 10 s window**, from the host's scheduled send to a live consumer's receipt, and the same for hosts of ten
   accounts or fewer alone. A p99 over a whole run would hide a failover: 2 s of stall in 5 minutes is under 1% of the events.
   And 86 hosts hold 99% of the real network's accounts, so a relay could starve all the others without moving its p99.
3. **Verified commits a second.** An hour's outage leaves 21.6 M commits. At 12,000/s they take another hour to drain, since new
   ones keep coming; at 60,000/s, under 7 minutes.

## The target
30,000 hosts, 15 M accounts, 6,000 commits/s of 5 KB, 300 consumers, 72 hours of replay. p99 of 100 ms when healthy, and 2 s through
the loss of any one machine with its disk. Capacity of 60,000 commits/s, growing as small machines are added. One cheap machine also
runs it alone.

That is 32 MB/s in, 9.5 GB/s out, and 8 TB for one copy of the window. Fan-out and storage dominate the cost; verification decides the capacity.
