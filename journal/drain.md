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
The simulator's consumers all went to the next edge in the list, so a closed crowd would have moved as one. Each now has an order of its own, as a load balancer would give.

## Result
The four were not measured apart. In a rehearsal with partitions for the lost machines, on 12 stores and 24 edges with no `--max-consumers`, the edges closed 41 consumers in the first seconds
and 90 in all, no edge had over 17 live ones, and a backlog of 67 s was gone after 124 s, where it had taken 235. Half of all receipts were within 14 ms of the first.
The worst consumers still fell two minutes behind. The six worst were three pairs that each shared an edge and a machine, and so one link (`full-load.md`).
The credit does not wait for such a minority, on purpose. The present figures are in [docs/scaling.md](../docs/scaling.md#the-bad-day).
