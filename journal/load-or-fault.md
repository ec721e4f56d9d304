# Load or fault

## The problem

[On nine machines](where-the-time-goes.md) seven nodes were demoted in 50 s with no fault, and the p99 went from 3 to 70 s. And with two slow disks of three, the judge cleared the first when the second became its peers' median. Writers then left each slow store for the other.

The judge had an excuse for each load that had once fooled it: crowds, full links, surges, prompt and hopeless edges, dispensable stores. None bounded the total, but for "half of the nodes for each cause". A further rule took hosts from slow readers whatever the cause.

## The rule

No probe tells a slow machine from a busy one. Taking its work away does: a busy one is then quick.

- A node that is overdue for slowness is a *suspect*. If it is still late 2 s after its demotion it is *faulty*, and leaves the count as one that is down does.
- At most a third of the working nodes may be suspects, of all and of each role, since a cluster is sized to lose a third. More within a minute are *load*: the suspects get their work back at once, and nobody is demoted for slowness for a minute.
- Work that has stopped needs no budget, as silence needs none. A late link has stopped if its connection brings nothing at all, and otherwise only has a queue.
- For 2 s after a node is lost, no survivor is demoted for slowness.
- A wait is compared with the quickest third of the nodes, and a demoted node must be within 290 ms whatever its peers take.
- A writer leaves a store that still answers only for stores that are not slow themselves.

| Option | Outcome |
|---|---|
| The machines' idle time as the measure of room | Not built. A process's own time misses what a host withholds, and the machine's is always 100% where it is shared |
| A suspect is remembered for 10 s | One node after another could then be demoted for ever, each 7 s. It is a minute |
| A minute, with one suspect in three nodes | A narrow link looks sound when idle, so any second fault in that minute would pass for load. Two in a row are allowed |
| Any lateness of a demoted node proves it faulty | In the model a fourth node of nine went, since its links to busy peers were late. It now takes a full debt, and a link counts against the idle end only if it is silent |
| Keep taking hosts from slow readers | Deleted. [Its gain was never shown](target.md#with-slow-readers-relieved), and with two slow disks it took hosts from the one sound node. A reader that throttles still gives up busy hosts, in the slow rounds |

In the judge's model (`budget_test.go`) each node's speed wanders between 0.6 and 1, and the load is 0.65 to 0.8 of the top speed. With 3, 6 and 9 nodes, five minutes cost 1 to 4 demotions, and never over a third at once.

The expected failures of V39 (a crowd on a starved edge), V41 (hosts back and forth) and C3 (a starved leader) pass. V44 stays: an edge that is late only for its consumers looks like load, and a stranger can make it so.
