# Two waits of a cold start are rules

**The problem.** The README listed *silent join address* and *start without the bucket* as bugs. Their expected failures could never pass, since a plain test gave the relay the same inputs and demanded the opposite. So each needed a fix that adds an input, or a proof that there is none.

Both rest on one fact. After a reboot, all that a node knows is on its disk. Whatever is written there before a copy is taken is in the copy too, and nothing that happens later can change the copy. So no record on the disk helps, and the news must come from outside.

## An only voter beside a silent address

| One history | The other |
|---|---|
| X is in `--join`, and no node has it. The only voter reboots | The disk is copied. Nodes start at X and Y, get votes, and commit. The copy is put back, and X and Y are cut off |

| Idea | Why it is not safe |
|---|---|
| Go on once most addresses have answered | Built, and undone: the one that answers can have been cut off while the group grew |
| Record which addresses were removed, or were never used | The record is in the copy. A removed node is told that it can join as a new one, at its address. To refuse that for good would forbid replacing a machine |
| Go on after a time | The partition can last longer |
| Have the group grow only once every `--join` address has been told | X and Y have been told, and are the silent ones |
| Ask the bucket, and have each growth write there first | It helps only a relay that has one, and puts the bucket in the way of replacing a voter. And the copy asks the bucket that it knows, which the relay may have left |

To go on in the second history leads a second feed, without confirmed events and takedowns. To wait in the first costs time, until the address is taken out or the wait is skipped, and health names both.

## A start beside a silent bucket

| One history | The other |
|---|---|
| The power fails. The bucket is silent at the start | The disk is copied, and a takedown is confirmed. The copy is put back. The bucket is silent at the start |

| Idea | Why it is not safe |
|---|---|
| Serve after a stop of under 10 minutes | Built, and [undone](bugs/bug-known-09-no-replay-before-the-time.md): the copy can be seconds old |
| Ask the stores, which keep rulings too | They are on the same disk, or on disks that went back with it. Where most voters have not gone back, there is no such wait |
| Ask the hosts or the directory | Neither hears of a takedown |
| Serve only events that no takedown can cover | Any account can be taken down |
| Confirm a takedown only after T, and serve until T after the disk's last entry | Safe, with right clocks. But T must outlast a reboot, so every takedown would take many minutes, to gain replays for what is left of them |

To serve in the second history sends what was confirmed as taken down or erased. To wait in the first is an explicit 503.

## The rule

A cold start waits for whoever could know that its disk is old. docs/limits.md states it under P4. A warm start has a proof, and waits for neither.

| Test that was expected to fail | Now | The other history |
|---|---|---|
| `TestAnOnlyVoterStartsBesideAnUnusedAddress` | `TestAnOnlyVoterNamesTheSilentAddressAndStartsWithoutIt` | `TestAWitnessThatWasCutOffLetsNoOldOnlyVoterLead` |
| `TestReplaysAreServedWhileAStartWaitsForTheBucket` | `TestAfterAPowerCutAStartSaysThatItWaitsForTheBucketAndThenGoesOn` | `TestAnOldDiskServesNothingThatTheBucketShowsToBeTakenDown` |
