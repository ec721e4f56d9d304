# Quiet hosts in the soak

The [last soak](third-release-runs.md#the-soak) failed in three ways and left no logs. All three came from hosts of one account that seldom write.
The runs below are on eight cores of a busy machine, at 1,000 to 1,200 commits/s.

## They were redialled as if dead

A reader dials one event before its cursor, to see that the stream is the same. Once that event has left the host's window, the host says `OutdatedCursor`, and the reader dials again at the cursor.
The back-off took that for a failure, and a failed host with no load stands in the line for dead hosts, at 50 dials a second for each core. Every move of the host began this again.
The line also kept the reservations of hosts that had since moved away, so each fault made it longer.

No short run had shown it, because nothing expires in one. With a window of 80 s and 30,000 hosts, a failover left 10,000 connected, and that rose by exactly 100 a second.
The public network is like this all the time: the reference host keeps 24 hours.

| Option | |
|---|---|
| Never ask for the last event again | Loses the only sign of a stream that was replaced and has overtaken the cursor |
| Trust every host that opens a connection | A host that accepts and hangs up would get 14 quick dials after each move |
| Drop the expired event's digest from the stored position, and count any change of position as progress | Chosen. It costs one more dial for each quiet spell, not for each move, and replaces a flag |

Only the first in a line now holds a reservation. In the same run small hosts' worst p99 was then 23 s, after three faults in 11 s, with the hosts returning as fast as two cores made handshakes.

## An event in doubt holds its cursor for longer than 30 s

That run still overran its 80 s window 148 times. An old host's last event is in doubt for 30 s, and a new reader begins that wait again unless the host's later events show its age. A quiet host has none.
So its cursor moves only once it stays with one node for 30 s. Our own clock would end the wait sooner, but would also refuse at once the early commits of a new host whose clock is slow. This is left as it is: it only delays, unless a host is moved twice a minute for the whole of its window.

## The checker could not see that they were unread

Three of 1,600 accounts that moved and moved back lost two commits. Each had stayed for 2 s on a quiet host that was being redialled after a node's fault. The relay was right to refuse the first, and a `#sync` named the second.
The checker took the relay to be behind only if another event of that host had waited too, or a twentieth of all events. Quiet hosts are dialled last, and have neither.

Hosts now record their subscriptions. Allowing any later subscription that asks for the commit again would be too loose, since a refused commit holds the cursor for 30 s however promptly it was read. A first version asked only that each earlier subscription had ended within 10 s. A model-run review showed that this excused a healthy reader that dropped the commit and was redialled later for another reason.
So a subscription that had the commit for 2 s must now have met a fault by then. Where faults come from outside, a healthy event that took 2 s stands for one.

## A drawn fault that no relay of three voters survives alone

With denser faults the feed stopped for good: the leader's disk was erased, and a second voter was killed before the first had been replaced. That is documented, and takes `skip-recovery`.
The soak draws this pair once in about 225 faults, so an hour would more often fail than pass. The simulator could have spared the relay the pair. It keeps it, and gives the command as an operator would, only to a voter that has waited 5 s for the erased one's id.

## Runs afterwards

All were clean, began with a rolling upgrade, and shared their cores with the simulator. One more ended early, when a part of 7,500 hosts ran out of open files behind a paused node. A part now has 5,000.

| Hosts | Commits/s | Cores | Minutes | Faults | From | Small hosts' worst p99 |
|---|---|---|---|---|---|---|
| 15,000 | 900 | 5 | 13 | 68 | a2066bc | 5.8 s |
| 15,000 | 900 | 5 | 27 | 168 | a2066bc | 14.0 s |
| 2,000 | 400 | 3 | 13 | 137 | fc6871e | 8.9 s |
| 2,000 | 400 | 3 | 13 | 135 | a2066bc | 4.8 s |
| 2,000 | 400 | 3 | 16 | 165 | fc6871e | 9.2 s |
