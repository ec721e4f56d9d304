# Limits by default on strangers' hosts and on exports

**Problem.** Every limit was for one host, and names below a domain are free. In the bad day at 3821b9cb, two greedy accounts cost 47 GB in 14 fetches, and the 2 GB repository was fetched four times: each node and each start began a host's 32 GiB again (K47).

A *stranger* is a host that no operator, import or `--hosts-from` has named. The state stores only that flag, since programs differ in their list of public suffixes. Hosts of earlier releases count as added: nothing says how they came, and an upgrade must not slow them.

Except where a figure is given, the options below were weighed and not built.

## The disk (H2)

| Option | Why not |
|---|---|
| So many bytes a second for a domain, and more for each account | It knows nothing of the disk. The public network sends 0.04 bytes/s for an account, and a small test 5,000 |
| A domain counts as one host | The domain with 42 of 46 million accounts would wait. The test of that fails without the next row's factor |
| **One host's share, times 1/(1 − its part of the accounts)²** | Chosen. That domain gets 130 shares, so each of its 89 hosts meets its own limit first |

The leader levels a domain's share among its hosts, and names only the domains that are near theirs. In the model of the disk, 60 honest hosts beside 200 equal floods wrote 57% of their events. With the floods under one domain they write at least 99%. I expected a small host under a flooding domain never to wait. It writes 90%, since in a first window the promise to the others stops the whole domain at times.

**Left open:** floods under many domains, or from exempt hosts. Anyone can get onto another relay's list, so `--hosts-from` trusts that relay's operator.

## The window (V37)

Each host was assured of 1 MiB/s, so 200 names were assured of 200. A domain now has the base of four hosts at each node. The part that goes by accounts is unchanged, and is nearly all that a large host has.

A flood could earn a rate with bytes that nobody wants. To forbid that in the window is one line, but would slow the drain of every small host that an operator has added. So strangers' floods share a bucket at the rate that the window would try unmeasured. **V37 stays open for exempt hosts.** I first closed it, and a model-run check objected.

## Exports (K47)

The totals are the leader's. A node counts by itself, tells the leader each second, and asks before a fetch. Debts of over 256 MiB are saved in one row.

An account's large exports have a total too, at any host, since anyone can have an account on a trusted one. It waits before it takes one of its host's two turns, and as a job, so that its parked commits still get the signed head when they crowd.

The allowance is 3 GiB. With 4, the bad day's four fetches of 2 GB would all have gone ahead. With 3, the sum works out at under 7 GB. That is by **putting the later fetches off**, not by making them needless: an entry that a restart interrupts still begins again.

## Places (V34, feeds/04)

`entries/places.go` had its own two semaphores. It now uses `system/places`, by domain. A job gives way after a minute to an owner that has fewer, and after 30 minutes to one that has none. A plain grace would have evicted every long honest entry during any mass resync.

For slow large requests, a pool charged by the byte, and tiers of sizes, both had honest crowds cut while they wait. So the line goes by how long a client has lately been about: one that has just come is first, and a holder that has been about for 5 s gives way to it. An attacker with ever new addresses, or at the consumer's own, still gets in the way.

The relay gained 733 lines and lost 172.

**Not done.** The pacer of entries and the public queues keep their own fair shares: one divides time, and the other refuses. E1 is as it was, since nothing here bounds the sum of all inputs' memory.
