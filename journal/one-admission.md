# One admission, with keys and plans

**Problem.** An operator's trial of ee316e5b had a banned address download 124 MB of backfill that no list or counter showed. Anyone's replays cost bucket fees without bound (V35). Feeds, backfills and queries each had their own count of addresses, and two had a check of bans.

**Design.** `cluster/access` gives every request a pass. Its context names the payer, reaches the bucket's client, and ends at a ban, a revocation or a quota. So a new route is covered by wrapping it, and no reader of files knows of keys. The edge's roster, its sweep for bans and the backfill's check are deleted.

Except where a figure is given, the options below were weighed and not built.

## Where keys live

| Option | Why not |
|---|---|
| In the view, as bans are | The view goes out in a heartbeat at each change of any node, and 10,000 keys are about 1 MB |
| A table with its own copy in the bucket | A second way through a restore |
| **A ruling for each change, which carries the whole grant** | Chosen. The highest stamp stands, in any order. The view names the set, and a node fetches all at a change. Operators' tokens use the same |

A revoked key stays as a row. Otherwise the revocation of the only key would turn it into "a relay with no keys", which ignores the header. Followers' keys do not count as keys for that rule, since one stock client always sends some key.

## Counting over the cluster

| Option | Why not |
|---|---|
| Each node counts alone | A key gets its quota once for each node |
| Commit each report, with a row for each key | 10,000 writes every 2 s on the path that orders the feed |
| Running totals from each node | An address that is forgotten and comes back starts at 0 |
| The leader tells every node of every key | Its work is nodes times keys |
| **Numbered sheets, kept until the leader has saved them** | Chosen. The leader saves one opaque page a day, every 15 s. A seeded test loses replies and leaders, and demands the exact sum |

A node that meets a key for the first time asks the leader before it answers. Without that, a key that was spent at one node was good for 2 s at each other, again after every pause. The default plan skips that round trip.

A rate is one debt for each payer. What other nodes have sent is added at each report, so no node needs a share.

## What counts as live

The edge calls an event history once it has left memory. By that rule a slowed consumer would soon be replaying, and so escape its rate. So live is whatever is later than 10 s before the connection. The 10 s let a plan with no history resume after a failover. A consumer could still reconnect to turn its lag into a replay, so the rate paces replays too unless the plan limits history.

A slowed consumer is left out of the census. The window takes the quickest consumer's delay when none is prompt, so a relay with only slowed ones would hold its hosts back.

## The bucket

A quota for each address bounds nothing, since addresses are cheap. The plan `anonymous` also has a total. Three days at 6,000 commits/s are 3.9 million blocks of 2 MiB, at two reads each, so 20 million let an address replay everything twice. The price of the total is that three such addresses can keep all strangers from the bucket for the rest of a day.

A read beyond the quota ends the pass, and fails with the context's error. Any other error would be shared with the replays that wait for the same block, and could mark its segment as unreadable.

## What a model-run check found

| Find | Fix |
|---|---|
| Reads that two narrow replays share were charged to nobody: 71 of 249. That sharing had come in the same hour | They are charged to the first sharer who can pay |
| A new leader knows no connections for 2 s, and one let in then stayed | Two reports in a row over the quota end the newest, at the nodes with the highest ids |
| Keys shared one part of a queue, the whole, so 64 unread downloads of any key refused all others | A key has at most half |

It found the cursors of `QuotaExceeded` right on all feeds, and no harm to bystanders.

## Cost

`crowds/narrow` against `crowds/keys`, in turn, for 30 s each on a quiet machine of 32 cores: 10,000 consumers, 6,000 commits/s, a mean frame of 5,560 bytes. Each key's plan sets every quota.

| | CPU of the relay, µs a commit | Worst-10-s p99, ms |
|---|---|---|
| Without keys | 821, 771, 758 | 76, 71, 71 |
| With keys | 794, 740, 799 | 77, 71, 73 |

The medians differ by +3.0% and the means by −0.8%, so the runs' spread hides the cost. `BenchmarkAReportOfTenThousandKeys` has the charging and reporting alone: 72 to 103 ms for each 2 s on a loaded machine, or about 1% of the 4.6 cores that the relay used. Both sides pass the gate, so its cost against the code before it was not measured. Two runs without keys and one with missed the scenario's 100 ms in the opening drain; of those shown, the worst was 125 ms.

The relay gained 2,753 lines and lost 449.
