# K7 and K31: disks that agree on a membership which has been replaced

**Found by** the deterministic simulation (seed 189 of [an early version](../consensus.md)), and a model-compiled list of known bugs. Both were shown here in staged tests of the core only.

## K7

**How it showed.** The voters were 1, 2 and 3, and are now 1, 4 and 5. Node 2 was down when it lost its seat, and 1 and 3 come back with old disks. Node 1 ended its recovery as soon as 2 and 3 had answered, even with 4 and 5 up and in its `--join`. It then voted for a log that lacked entries which it had confirmed.

**Cause.** Only the voters of the best log so far were awaited, so it was a race between the answers.

**Fix.** A voter gives every `--join` address, and every voter that an answer names, half a second to answer.

**Cost.** A voter's start takes that much longer while such an address is silent, unless it was stopped in good order.

**Test.** `TestFormerVotersThatAnswerFirstDoNotEndRecovery` (consensus/core) fails without the fix.

**Left open.** If 4 and 5 stay silent, the three have just the disks and answers that they would have after a power cut, with two unused addresses in `--join`. That must start by itself. They lead a second feed, after a jump. `TestFormerVotersThatReachNoPresentOneElectNobody` is expected to fail.

## K31

An only voter waits for every `--join` address, so an unused one stops the feed.

**What failed.** An attempt let it go on after half a second, if most addresses had answered and none named another voter. It passed 16 seeds of the simulation. But the node that answers may have been cut off while the group grew, and an old disk then led without the committed entries: `TestAWitnessThatWasCutOffLetsNoOldOnlyVoterLead`. The attempt was undone.

That test and `TestAnOnlyVoterStartsBesideAnUnusedAddress`, which is expected to fail, give the node the same disk and the same answers. So no rule passes both, and a stop is better than a loss. Health names the address.

Waiting only for addresses that are new to the folder, as [a larger group does](../recorded-succession.md#cold-starts), fails the same way. An address can be in `--join` from the first day, and get its node after the disk was copied. To ask every member before the group grows would make a witness reliable, but an only voter may have none.

If all members move at once and no `--join` list is current, no node has any address of another. No fix is possible.

**Since.** [Recorded identities](../recorded-succession.md) replaced this, and say what is left.
