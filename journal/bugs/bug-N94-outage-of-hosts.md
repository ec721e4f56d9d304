# N94: an outage of the hosts demoted a sound node, and then stopped rebalancing

**Found by** a model-run check of the fix for [S4](bug-S4-partial-faults.md), which caused it.

**How it showed.** When 28 of 30 hosts fell silent for everyone, the node that read only those was demoted. After any outage of over 10 s, a node that restarted got no hosts back for an hour.

**Cause.** The witnesses were hosts whose connection had not yet been given up, which a silent one is not for many seconds. And every host that connected after a move was pinned, though it had been down for everyone.

**Fix.** A witness is a host that some node has heard in the last 300 ms, and a probe takes new ones as they come. With fewer than two, the directory speaks for the outside as before.
A host is kept only from the nodes that failed, and only if it connected within 4 s of a move.

**Cost.** On a relay so quiet that there are no two witnesses, a node that has lost its hosts is not demoted. They move one by one instead.

**Tests.** `TestWitnessesAreHostsThatOthersHearJustNow` and `TestHostsThatWereDownForEveryoneStillSpreadOut` (plan).
