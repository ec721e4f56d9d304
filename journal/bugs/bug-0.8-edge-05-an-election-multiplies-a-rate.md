# edge/05: after an election, an address has its whole rate on each node

**Found by** a model-run check, in `finds-0.8/edge`.

**How it showed.** An address on two nodes got 100 s of its rate in 50 s.

**Cause.** A new leader counts an address from 0, and a node kept the larger of that and its own total. So it saw nothing of the others.

**Fix.** What the leader still lacks after 3 s is *forgotten*, and its figure counts on top of that (`account.note`). That serves history and reads of the bucket too, and a key whose last figures died with a leader. It waits because the nodes send a new leader their unsaved sheets again, up to 17 s of them, which must not count twice.

**Cost.** For up to 6 s after an election, each node allows the whole rate. A node that was not serving the address still begins anew.

**Test.** `TestAnAddressKeepsToOneRateThroughAnElection`. The case holds.

It also ran with 400 MB at 2 MB/s. A run with spans of 1,000 s gave no verdict, since a paced replay is ended after ten minutes.
