# S4, again: a host stayed unread on a node that had lost it

**Found by** CI, where `TestAHostThatOneNodeCannotReachGoesToAnother` failed once. The test's links accept a connection and then carry nothing, as a proxy or a firewall may, so the node's probe succeeds and nobody demotes it.

The log showed two faults.

| How it showed | Cause | Fix |
|---|---|---|
| One host's connection was never taken for dead, and its commits never came | A missing pong counted only against a host that had given this reader one. The link had failed in the connection's first second, so it got the ten minutes of a host that answers no pings | A missing pong ends a reader's connection once in any case, if a new one would miss nothing (`stream/liveness.go`) |
| The node reported another host every 30 s | It looked idle, so it was given healthy hosts for balance, and each dial hung for 30 s before the 10 s of patience began | For a host that was being read, that patience runs from the move. A reader with no connection is given nothing for balance while a host fails on it, nor for 5 minutes once another reader has connected to that host at once (`plan/stranded.go`) |

The first guess was that the node noticed its hosts one at a time. Counting the events showed that one host had been silent throughout.

**Options left.** A ping right after the upgrade only narrows the first window. A probe that waits for an answer takes three round trips with TLS, and would demote nodes whose quiet hosts are far away.
Shunning a reader for any host that it fails on would stop all balancing among 30,000 hosts, of which some always fail.

**Cost.** A host that answers no pings is dialled once more by each reader. A node that stays cut off in this way delays a few hosts by about 12 s every 5 minutes.

**Tests.** `TestHostsLeaveANodeThatLostThemBeforeAnyPong` (regress/leader), `TestAConnectionThatDiesBeforeItsFirstPongIsCutOnce` (stream) and `TestAReaderThatReachesNoHostIsNotFedOneAfterAnother` (plan).
