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

**Cases.** All hold but `upgrade-half-back`, for which no safe fix is possible. It wants the new program to serve, and the first release to open the folders afterwards. That release records no jump and never runs beside a later one, and the first start has to jump.
The way back from it is the copy of the folders that the changelog asks for.
