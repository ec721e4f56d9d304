# Beside busy hosts, few new ones get a turn

**Found by** a model-run check of the core. It is what is left of t-core/06. It is open, and has no test.

**How it showed.** With 420 sockets for 520 busy hosts, 71 were not read in 200 s. 1879d136 left 100 unread. All came once the hosts fell quiet.

**Likely cause,** from reading. Most of the sockets that `endTurns` frees go back to the hosts that it has just cut.
