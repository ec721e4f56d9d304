# K47: a host could have its large exports downloaded without end

**Found by** a rehearsal before afaf386, in which one host cost 74 GB.

**Cause.** Large downloads had a rate, for the node, and no total.

**What failed on the way.** The first fix cut a download once its host had had 32 GiB, and resynced the account at its signed head. That gave up the check of the whole export for an honest host that needs many, wasted what had been read, and forgot the total whenever the host was assigned again.

**Fix.** A host has 32 GiB, which refill at 1 MiB/s and 128 bytes/s for each of its accounts, so 25 MiB/s for 200,000. A download that has begun runs to its end, and the next waits until the excess is earned. The node keeps the totals by name. A wait does not count as a failed download, so it never leads to the signed head.

**Cost.** A small host that needs a 2 GB repository over 16 times in a row then gets one every half hour. Parked commits still go out after an hour.

**Left as it is.** Each node has its own totals, until it restarts. A host cannot bring a restart about, and no attempt was made to keep them in the log.

**Small exports** at first had no total. They now have one of the same size, apart from the large ones', so that one vast repository holds up no other account. An honest host that needs over 32 GiB of them at once is then repaired at its rate of refill, which can take over the two minutes. `TestAHostsSmallExportsWaitBeyondTheirTotal` fails without that, and shows what is left.

**Test.** `TestAHostsLargeExportsWaitBeyondItsTotal` (role/repair), seen to fail without the total.
