# Lower seqs after a move and back

**Found by** reading, when [warm starts](../a-restart-is-a-pause.md#what-it-does-not-cover) were built.

**How it showed.** A lone node with no bucket was stopped, and ran on a copy of its folder on another machine. That jumped, to seq 31536000431504. Started on the first machine again, it went on with its low seqs.

**Cause.** The first machine's memo vouches for its disk, and no peer or bucket can tell of the copy.

**Fix.** To copy the folder's files is to read them, and the file system notes that. Such a node keeps a file that it never reads, and sets its access time to zero at each start. If that has changed, the next start is cold: it jumps, and refuses the cursors of the other feed.

| On ext4 with `relatime` | The access time |
|---|---|
| `cp -a`, `cp -r`, `tar`, `grep -r` | Changed |
| `du`, `ls -lR`, `chown -R` | Stayed |

| Option | Why it lost |
|---|---|
| Jump at each start of such a node | Each restart would need the time, and throw away the index and the followers' copies |
| Jump after a shorter stop | A script can move a node and back within any stop that a restart may need |
| Believe a consumer's higher cursor | Any stranger could then force a jump |
| The same file on every node | A backup of a voter's files would make its restart wait for absent voters. Those nodes have peers or a bucket to ask |

**Cost.** Whatever reads all the folder's files, such as a backup of the machine, makes that node's next start cold. `driftwood backup` does not.

**What is left.** A snapshot, a mount with `noatime`, or a restore from a backup leaves the first machine just as a short stop does, so no rule can tell them apart. A run with another `--runtime-dir`, whose disk is then taken back by a snapshot, is the same. The manual states both.

**Test.** `TestALoneNodeThatWasMovedAndReturnsGivesNoLowerSeq` (regress/restore). `TestAMemoVouchesOnlyForTheDiskThatItsProcessLeft` now resets that access time, so that it still tests the memo.

## Twins and full disks

Two remarks of older notes had not been checked against 0.8. Neither holds any more, and nothing was changed.

- [Both twins told to exit](bug-G11-twins.md): the order of processes has been on the peers' disks since [recorded identities](../recorded-succession.md). `TestAReplacedProcessStaysReplacedWhenThePeersHaveRestarted` stages that history.
- [SIGTERM on a full disk](bug-V29-sigterm-in-a-write-back.md): the store's close gives up when its sync finds no room. `TestNodesWhoseDisksAreFullStopInTimeAndLoseNothing` (regress/leader) now stages it, for one node and three, on disks that have been full for up to two minutes.
