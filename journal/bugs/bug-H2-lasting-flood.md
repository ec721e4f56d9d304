# H2: a lasting flood filled the disk, and stopped the feed for all

**Found by** the model of [the disk's shares](../disk-shares.md), and shown by a model-run check of the whole system at afaf386.

**How it showed.** With 200 MB and a retention of 4 minutes, one flood beside 20 hosts that need 60% of the room. The disk filled, and every host waited 87 s.

**Cause.** A host may keep four times what is free. That leaves the others their room once they hold a whole window, since what they write then replaces what expires. On a new disk they hold little yet, so the flood took what they would need, and it did not come back for a window.

**Fix.** While the oldest event is younger than the stay, the leader works out what the smaller hosts will still add: their part of what is stored, at the lower of their mean rate and the live one that has lasted, for the rest of the stay. A large host's share is reckoned without that room. A host is large if it keeps more than a burst may take, and a quarter of what the largest keeps. Sizes are scaled to the bytes on the stores, so compression does not inflate them.

**What failed on the way.** Dividing the disk by max-min fairness of rates was not built: a short burst, or a drain, would stop the largest honest host. The first version took small hosts' recent bytes from the state, where they decay between two records, and the case still showed: the flood got 87 MB. With the readers' newest figures it got 54 MB, but a burst then passed for a rate ([N54](bug-N54-burst-taken-for-a-rate.md)).

**Cost.** In a relay's first window, if the smaller hosts alone would not fit, a host that keeps over a fifth of the room waits until they do. Before, it went on until the disk was full for all.

**Left open.** Many floods that are each no larger than the honest hosts cannot be told from them.

**K47**, downloads without end, has the same cause: a rate and no total. It has [an entry of its own](bug-K47-large-exports-without-end.md).

**Tests.** `TestALastingFloodOnANewDiskLeavesTheOthersTheirRoom` (sequencer/plan) fails without the promise: the others get 80% of their room. `TestALargeHostThatFitsBesideTheOthersNeverWaits` guards the other side. `TestALastingFloodLeavesTheOthersTheirRoom` (regress/edge) shows it on the program, and fails at afaf386.

V37, a flood that earns its rate with bytes that nobody wants, is staged in `TestBytesThatNobodyWantsEarnAFloodNoRate`. No fix was tried.
