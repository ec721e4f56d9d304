# Load or fault

## The problem

[On nine machines](where-the-time-goes.md) seven nodes were demoted in 50 s with no fault, and the p99 went from 3 to 70 s. And with two slow disks of three, the judge cleared the first when the second became its peers' median. Writers then left each slow store for the other.

The judge had an excuse for each load that had once fooled it: crowds, full links, surges, prompt and hopeless edges, dispensable stores. None bounded the total, but for "half of the nodes for each cause". A further rule took hosts from slow readers whatever the cause.

## The rule

No probe tells a slow machine from a busy one. Taking its work away does: a busy one is then quick.

- A node that is overdue for slowness is demoted *on trial*. If it is still late 2 s later it is *faulty*, and leaves the count as one that is down does.
- At most a third of the working nodes are tried in a minute, of all and of each role, since a cluster is sized to lose a third. One zone may be up to half.
- If more are late at once, that is *load*. Those on trial get their work back, and are excused for a minute. The others are excused until they have caught up.
- Work that has stopped needs no budget, as silence needs none. A late link has stopped if its connection brings nothing at all, and otherwise only has a queue.
- For 2 s after a node is lost, no survivor is demoted for slowness.
- A wait is compared with the quickest third of the nodes, and a demoted node must be within 290 ms whatever its peers take.
- A writer leaves a store that still answers only for stores that are not slow themselves.

| Option | Outcome |
|---|---|
| The machines' idle time as the measure of room | Not built. A process's own time misses what a host withholds, and the machine's is always 100% where it is shared |
| A trial is remembered for 10 s | One node after another could then be demoted for ever, each 7 s. It is a minute |
| A minute, with one trial in three nodes | A narrow link looks sound when idle, so any second fault in that minute would pass for load. Two in a row are allowed |
| Load bars every trial for a minute | Landed, and a model-run check broke it. Two disks that were slow for 2 s let a leader with narrow links keep the lead 15 s later: 22 s, from 0.95. So only the nodes that were late are excused |
| A third, whatever the zones, and any lateness counts | A narrow zone of two nodes in four cost 20 s, from 0.6. In six nodes its fault made other feeds late, which cleared it after 0.3 s. Late feeds now count only beside each other, and nothing is load while a trial is under 2 s old |
| A link has stopped if no answer comes | A large batch on a narrow link has none for seconds. Its receiver now sends a pong each 100 ms meanwhile |
| Any lateness of a demoted node proves it faulty | In the model a fourth node of nine went, since its links to busy peers were late. It now takes a full debt, and a link counts against the idle end only if it is silent |
| Keep taking hosts from slow readers | Deleted. [Its gain was never shown](target.md#with-slow-readers-relieved), and with two slow disks it took hosts from the one sound node. A reader that throttles still gives up busy hosts, in the slow rounds |

In the judge's model (`budget_test.go`) each node's speed wanders between 0.6 and 1, and the load is 0.65 to 0.8 of the top speed. With 3, 6 and 9 nodes, five minutes cost 1 to 4 demotions, and never over a third at once.

The expected failures of V39 (a crowd on a starved edge), V41 (hosts back and forth) and C3 (a starved leader) pass. V44 stays: an edge that is late only for its consumers looks like load, and a stranger can make it so.

Three unit tests of overloaded readers went with the shedding of hosts: one of the judge and two of the mover. The test of a crowded reader on whole nodes keeps its 2 s, and now expects a demotion that leaves the consumers.

A starved machine was shown only by its feed, which a surge excuses. Its test then took 0.7 to 5.8 s. A node now reports how much of the last half second it has not run, and six seeds took 0.4 to 0.7 s.

## Two slow disks of three

`scenarios/slow-disks.yaml`: 1,500 commits/s, and syncs of 100 ms that are served one at a time. So each file that is being synced adds 100 ms to every other's turn.

| | Worst-10-s p99 |
|---|---|
| ee316e5b, on a quiet machine | 11.4, 7.0, 6.8 s |
| Both are demoted, and the leader waits 10 s to hand over. Shared machine, before the new window | 9.1 s |
| The first stays out of use, so that its disk has only the log, and the lead moves at once. Quiet machine, in turn with the first row | 4.6, 4.8, 3.8 s |
| And the second keeps its hosts, since they would wait for its disk anywhere. One run on a shared machine | **1.6 s** |

On virtual time at 50 commits/s the third row took 1.4 to 1.9 s, which hid what moving a thousand hosts to one core costs. The goal of 1 s is missed: the remaining slow store syncs two extents and its log in turn, and the steady p99 was 1.3 s.

## What is left

- None of this has run on nine machines.
- A model-run check saw 3 to 5 s in some seeds when a zone of three nodes in seven had narrow links. It was not traced.
- The rule has as many lines as the excuses had: the package went from 1,039 to 1,096, and the mover lost its shedding.
