# A drain under a crowd

## The problem
After the bad day's power cut, consumers fell up to two minutes behind and three were closed, although the backlog credit sat at its floor (`small-machines.md`).
Reading the code against that run showed a chain of four faults:

1. Credit started without a limit unless one edge had 32 consumers. A crowd of 300 on 48 edges did not count as one.
2. The floor was a third above the live rate, which was more than the edges had to spare.
3. The ring held 4 s. A consumer that fell out of it read from the stores, at a place of its own, just when it was short of time.
4. Consumers rushed the first edges that answered, and stayed there.

## Options

| For | Option | Outcome |
|---|---|---|
| 2 | A low floor for all | Not built. One slow consumer alone on an edge could then stretch an hour's backlog over a day |
| 2 | A floor that sinks with the share of a crowd that is late | Chosen |
| 3 | A ring that is always large | Not built. Every edge would hold gigabytes for nothing, and it would flatter any test whose laggards are only a minute behind |
| 3 | Slow the front consumers, so that laggards share reads | Not built. It punishes those who keep up |
| 3 | A ring that grows only for consumers that are in it and still reading | Chosen |
| 4 | Refuse consumers above the edge's share | Not built. It locks out one that knows only this edge |
| 4 | Close the surplus whenever there is one | Not built. Operators pin shards to edges on purpose |
| 4 | Close the surplus only while most are falling behind, refuse nobody, and back off | Chosen |

"Falling behind" is late after having been at the head, or slipping on the socket. A replay that gains on the head is neither.
The simulator's consumers all go to the next edge in the list, so a closed crowd would move as one. At first that was met by giving each an order of its own, as a load balancer would. That was wrong: see below.

## Result
The four were not measured apart. In a rehearsal with partitions for the lost machines, on 12 stores and 24 edges with no `--max-consumers`, the edges closed 41 consumers in the first seconds
and 90 in all, no edge had over 17 live ones, and a backlog of 67 s was gone after 124 s, where it had taken 235. Half of all receipts were within 14 ms of the first.
The worst consumers still fell two minutes behind. The six worst were three pairs that each shared an edge and a machine, and so one link (`full-load.md`).
The credit does not wait for such a minority, on purpose.

The same with machines really destroyed **failed P4**. The drain ended 3 s before the load, and in those seconds seven consumers were still about a minute or more behind, so the last window's p99 was 68 s.
Five of them were on one machine, which had also been the slow one in the rehearsal and in the first small run. Eleven consumers to a machine is not what real consumers are, so later runs have at most two.

## What an independent check then found
It limited the edges' links with `tc`, which no test of ours did, and P4 failed twice.

| Finding | Cause | Change | Worst-10-s p99 |
|---|---|---|---|
| Consumers with one order of edges overloaded each in turn, while two stayed empty | The shuffle in the simulator had hidden it | Edges with their share refuse newcomers, but only while another sheds. The shuffle is gone | From 3.9 and 4.8 s to 1.4 s |
| Those who knew one edge were closed again and again | They came back as the newest | The oldest go first | |
| After a restart, 29,000 events went out in 1.4 s | A new leader's credit had no limit, as no consumer had come back yet. Those who then came back behind the head never counted as live | Credit starts at its floor if the feed has run before. A consumer within 30 s of the head is live | From 2.4 to 9.6 s, to 2.3 s |
| Even then, 14,000 went out in the first second | An ingest session had no limit until its first tick, 100 ms in | It starts with the leader's | 1.2 s |
| In a later check, four slow readers on one edge had a healthy one refuse a consumer for 3.3 s | The notices of successive sheds ran into each other | An edge refuses for 1 s at most, and then not for 3 s | From 3.4 s to 1.1 s |

Events under 5 s old still pass without credit, so each host's last 5 s of backlog come at once. The figures of 33520e3 are in [first-release-runs.md](first-release-runs.md).

The fixed benchmark, which has no crowd, did not change: 67,900, 73,500 and 77,400 commits/s, against 58,100, 74,500 and 73,100 before, in turn on an idle machine.
