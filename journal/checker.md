# The checker

## The problem

Every figure and every fault test rests on one verdict. It has to cover 300 consumers of a 32 MB/s feed, or one consumer at 100,000 commits/s,
on one machine or many, without slowing the readers whose latency it measures. Ten minutes of the first is 1.1 billion receipts.

Figures are from one 32-core Xeon VM, Go 1.26, over loopback. Other builds and tests shared it (load average 20 to 90), so they are pessimistic.

## What a consumer keeps

| Option | Cost | Outcome |
|---|---|---|
| A record for each receipt | 26 GB for those ten minutes at 24 bytes each, by arithmetic | Not built |
| A histogram in each consumer, timed from the rev | Small | Used only for the live line. A consumer cannot know which commits are excused or come from small hosts, nor count one that never came |
| One consumer keeps every event's fields. All keep a digest of each 1,024 seqs, and a mark (seq, time) at most once a millisecond | 72 bytes an event, once; under 5 KB a second for each consumer | Chosen |

Seqs only rise, so the marks give every event's arrival at every consumer to within a millisecond, and never too early.
The coordinator joins them with the hosts' ledger afterwards. A digest that differs names a range of 1,024 seqs and not the event: that is the price.

With 300 consumers at 2,000 commits/s (3 GB/s), the whole simulator used 2.8 cores, or 0.95 CPU seconds a GB, in one profiled run.
System calls were 41% of that and xxHash 14%, so a faster parser would gain little.

## Judging afterwards

Nothing is judged while the load runs. The ledger can say "this commit may be dropped" only once the misbehaviour has played out, and a judge
that runs beside the readers would take their cores. Memory therefore grows with the run. Judging in windows would bound it, and was not built.

`BenchmarkJudge` judges 6 M commits of 200,000 accounts, a minute at 100,000 a second. It allocates 1.5 GB.

| | Commits/s |
|---|---|
| One account after another | 527,000 and 616,000 |
| Accounts in parallel | 1,455,000, 1,373,000 and 1,396,000 |

Signatures are not verified for every commit. A delivered commit must match, by CID and by a checksum of its blocks, one that the ledger says was valid and
came from the right host. indigo's verifier gets an even sample of up to 511, which is also the only check of the `ops` list.

## One path for one machine and many

The coordinator always reaches the network and the consumers over HTTP, even inside its own process. So every local run and test uses the code of a large run.
Clocks are compared by the quickest of 16 round trips, before and after. Between processes on one machine the two estimates differed by 0.1 ms at most.

## Partitions without privileges

Firewall rules need root and change the whole machine. Instead each node advertises a proxy, which finds the calling node from the owner of the socket in `/proc`.
A cut holds bytes and does not drop them. A one-way cut is therefore cleaner than a real one, in which lost acknowledgements soon stall both directions.

## What was wrong at first

- Capacity as a fast phase of the load would measure the generator too. The benchmark drains a backlog that was written beforehand, and then measures latency.
- The load waited for the whole backlog, including that of hosts that were meant to join later, and so began 45 s late. It now waits 3 s for those.
- "All hosts connected" came from each host's last subscription alone. It read 0 s for every restart but the last, and a later move between nodes would have inflated it.
  The coordinator's own counts now bound it, and it says "not seen" when neither source can tell.
- A host counted as caught up from its first timely commit. Older commits of its other accounts then counted against the hosts that had caught up: 3.3 s where that commit had taken under 1 s.
- Commits that a host wrote and erased again, by going back to a backup while the whole relay was down, counted as lost. No relay could have read them.
  They are now excused for such an account within 2 s of a total outage; its chain and final head are judged as before.
- A relay that imports the directory first answers its health check meanwhile, so the first 10 s of a run were timed against the import. Such scenarios now begin with a small backlog.

## A second, independent checker
A recorder and checker that share no code with the relay or the simulator were written from the docs alone, and run four times as the code changed. They are not in this repository.
They found what the simulator had not, each time in a case that it does not have:

| Case | Fault |
|---|---|
| Restoring a cluster from a leader that had crashed with unsent entries | About 200 seqs were used twice (`consensus.md`) |
| Restoring with a Raft log of over 1 MiB | New sequencers never voted |
| An upgrade just after moves, with stale lookups | Old hosts were relayed (`directory-feed.md`) |
| Edges whose links are really limited | Three ways to pass 2 s (`drain.md`) |

The last run passed all 25 scenarios: 2.8 M events verified, 104 M frames compared, and 22 of 22 doctored records caught. Its worst p99 was 1,846 ms, for consumers that knew only
an edge on which all 65 had crowded. It ran on one machine at 1,000 to 3,000 commits/s, without power cuts, damaged disks, wrong clocks or TLS.

After stores began to keep stray copies (`extents.md`), another recorder was written from the docs, with its own hosts and directory. It failed the build before that change in six of its seven
scenarios on moved copies, and the first version of the change in two more. With the second version and the same scenarios it passed all 25: 1.6 M commits, 145 replays,
19 of 19 doctored records caught, and a worst-10-s p99 of 622 ms. It ran on one machine, with 60 hosts and up to 3,000 commits/s. It has no partitions, crowded edges, power cuts, directory outages or TLS.
