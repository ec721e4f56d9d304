# Beside busy hosts, few new ones got a turn

**Found by** a model-run check of the core. It is what was left of t-core/06.

**How it showed.** With 420 sockets for 520 busy hosts, 71 were not read in 200 s. 1879d136 left 100 unread. All came once the hosts fell quiet.

**Cause.** Hosts that have never answered may be dead names, so a standstill ended only one turn in 32 for them, however many waited. The next came 90 s later. The first guess, that the freed sockets went back to the hosts that had been cut, was wrong for that round: a trace showed new hosts taking all of them.

**Fix.** For 30 s after such a round, a host's first event begins another. Dead and silent names begin none.

**What failed.** To go by a dial that succeeds needed a guard against silent hosts, which also stopped imported ones: 23 of 70 stayed unread. To go by `Backoff.Worked` missed those too, since their first connection is replaced: 25.

**Cost.** On a node with too few sockets, more busy hosts wait for a turn while new ones get theirs. They resume at their cursors.

**Test.** `TestEveryNewHostGetsATurnBesideBusyOnes` has 40 sockets for 70 hosts. After 195 s, 26 were unread without the fix, and none are with it.
