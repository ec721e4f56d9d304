# Two cases of L12 showed again, for accounts with no audit log

**Found by** a rerun of the cases of [L12](bug-L12-parked-commits.md). Both hold in release 0.8. [An attempt to fix "unrecorded move"](bug-0.8-known-unrecorded-move.md) had their commits wait for a second head.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `trailing-head-drops-parked` | Three commits behind a gap were dropped while `getLatestCommit` trailed for 5 s | The answer paired that call's old commit with the new rev of `getRepoStatus`. That looks like an import, which disowns every commit in doubt up to that rev | They wait for no second head |
| `K11-room` | 159 or all of an inactive account's 200 large commits did not come | No commit in doubt goes out before the stream has brought the head, and they did not fit on the disk together | They [wait for no second head](bug-0.8-x-hosts-02-second-head-costs-commits.md) |

**A failed attempt.** For an account in doubt, the answer was made the rev alone where `getLatestCommit` had the lower one. A model-run check, in `y-accounts`, then had a stale status vouch for a commit from before a move, in 6 of 6 runs. That is worse than a `#sync`, so it was undone (`TestAStatusThatTrailsVouchesForNoStray`).

**Trailing head.** For an account in doubt, an answer is now one call's own rev and commit. Where the status has the later rev, the relay reads an export as far as its commit, and takes that if it is later than the named one. If the export fails, the named head stands alone, and disowns the commits above it only after 90 s, as any head does. To ask again for as long as the calls disagree would have stopped an account for good at a host whose status is always a little ahead.

It costs one `getRepo` with `since`, cut off after its commit or a megabyte, for each such answer. A sound host gives none, since its head is asked for last. A stray can still go out if both the status and the export show it. What is left open is a head that trails for over 90 s with no export to correct it, and its test expects that.

**What remains.** An account that has moved within the week still waits for a head. Going by the code, commits in doubt that outgrow the room become a `#sync`.

**Tests.** `TestAHeadThatTrailsCostsAnAccountWithNoRecordedPastNothing`, with trails of 5 s and 50 s, and `TestAnAccountWithNoRecordedPastLosesNoParkedCommitWhileRoomIsShort`, at the case's size. `TestAHeadThatTrailsDisownsNoFirstCommit` has 300 commits, with and without exports, and `TestCallsThatDisagreeCostAMovedAccountNoCommit` has either call off.
