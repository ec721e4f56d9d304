# Lost voters led a second feed, though they reached the restored relay

**Found by** a model-run check of the core. 1879d136 has it too.

**How it showed.** Three voters were lost, and the relay was restored on three new machines. The lost ones then started with the present `--join`. They elected a leader and served a second feed, with every health `ok`, in 6 runs of 6. While the new addresses were silent they waited, so it was the restored relay's answers that ended the wait.

**Cause.** An answer from another group counted as an answer, but as a rival only if it came from one of the old log's voters, or the asker was an only voter. A relay that is restored in new folders, or on a node that had no vote, has no such id.

**Fix.** While none of its voters shows a leader (`couldRevive`), a voter waits for an operator if any address shows a successor: another group of the same cluster that has a leader. So it does for any other group at a new `--join` address, whose answer must not do more than its silence. An abstention now says its cluster, and whether it has a leader. A successor that falls silent still counts, or its next reboot would hand over the feed.

**What failed.** The first form took any other group for a rival. A model-run check of it stopped two sound clusters at a power cut: one that had been restored in new folders, beside a single lost node, and one whose old `--join` address had gone to an unrelated relay.

**Cost.** A trial restore at one of the `--join` addresses looks just like a real one, so the original waits after a power cut, and says why. So does a restored relay beside lost voters that lead. Since a silent successor still counts, the wait ends only with a restart or a skip, which its text now says.

**Tests.** `TestLostVotersThatReachTheRestoredRelayLeadNoFeed` fails without the fix. `TestVotersWithNoLeaderWaitForARelayThatMayHaveReplacedThem` has both directions. The case that first showed it, and the two of the check, were run again.
