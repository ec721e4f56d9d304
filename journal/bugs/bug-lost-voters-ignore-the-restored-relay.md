# Lost voters led a second feed, though they reached the restored relay

**Found by** a model-run check of the core. 1879d136 has it too.

**How it showed.** Three voters were lost, and the relay was restored on three new machines. The lost ones then started with the present `--join`. They elected a leader and served a second feed, with every health `ok`, in 6 runs of 6. While the new addresses were silent they waited, so it was the restored relay's answers that ended the wait.

**Cause.** An answer from another group counted as an answer, but as a rival only if it came from one of the old log's voters, or the asker was an only voter. A relay that is restored in new folders, or on a node that had no vote, has no such id.

**Fix.** One rule: while none of its voters shows a leader, a voter takes another group at any address that it asks for a rival (`couldRevive`). A group that was left for its own still counts as silent. The only voter's case is a part of this rule.

**Cost.** A relay that was restored in new folders does not know the group that it replaced. If it loses power while a lost node runs at one of its `--join` addresses, it waits for an operator, and says why. The two look alike from inside.

**Tests.** `TestLostVotersThatReachTheRestoredRelayLeadNoFeed` and `TestVotersWithNoLeaderWaitIfAnyAddressShowsAnotherHistory` fail without the fix. In the case that first showed it, all three now wait.
