# O5: documented procedures that failed

**Found by** model-run checks of the operator's tools, of leads, and a review.

| How it showed | Cause | Fix |
|---|---|---|
| After `restore` as root the node could not read its folder | The new files were root's | It runs as the folder's owner |
| `restore` refused a new disk at `sequencer/` | Its `lost+found` counted as a state | It looks for committed entries |
| `cluster drain ADDR` said that no node has a member's address | The node's own view was still empty | It asks the leader |
| `hosts add`, `init` and `skip-recovery` were not logged | They never called `record` | They do |
| The first release refused the folders while one member had not been upgraded | The manual left this out | The manual says so |

**Tests.** `TestARestoreByRootOntoADiskOfItsOwnLeavesTheFoldersOwner` and `TestChangesAreLoggedAndANodeWithNoViewDeniesNoMember` in `test/regress/restore` fail at afaf386.

**Cases.** All hold but `upgrade-half-back`. It wants the new program to serve while one member has not been upgraded, and the first release to open the folders afterwards.

- An attempt let the cluster stay at version 1 until every member was up. The new program served, and the first release opened the folders again. But it then gave no event in 90 s to a replay from the oldest. The cause was not traced; the new program has no mode in which it writes only what that release reads. A refusal is better than that.
- To lead only once every member is back would keep the way open, but `cluster remove` needs a leader, so one lost member would stop the upgrade for good. The case would not hold either.

The way back is the copy of the folders that the changelog asks for. `TestTheFirstReleaseCanBePutBackWhileAMemberHasNotBeenUpgraded` (test/upgrade) is expected to fail.
