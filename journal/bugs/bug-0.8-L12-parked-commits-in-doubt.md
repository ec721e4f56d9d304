# Two cases of L12 showed again, for accounts with no audit log

**Found by** a rerun of the cases of [L12](bug-L12-parked-commits.md). Both hold in release 0.8. [An attempt to fix "unrecorded move"](bug-0.8-known-unrecorded-move.md) had their commits wait for a second head.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `trailing-head-drops-parked` | Three commits behind a gap were dropped while `getLatestCommit` trailed for 5 s | The answer paired that call's old commit with the new rev of `getRepoStatus`. That looks like an import, which disowns every commit in doubt up to that rev | They wait for no second head |
| `K11-room` | 159 or all of an inactive account's 200 large commits did not come | No commit in doubt goes out before the stream has brought the head, and they did not fit on the disk together | They [wait for no second head](bug-0.8-x-hosts-02-second-head-costs-commits.md) |

**A failed attempt.** For an account in doubt, the answer was made the rev alone where `getLatestCommit` had the lower one. A model-run check, in `y-accounts`, then had a stale status vouch for a commit from before a move, in 6 of 6 runs. That is worse than a `#sync`, so it was undone (`TestAStatusThatTrailsVouchesForNoStray`).

**Trailing head.** For an account in doubt, an answer is now `getLatestCommit`'s own rev and commit. It disowns the commits above it only once it has lasted for 90 s, as any head does. That costs no call. A head that trails for longer is left open.

| Also tried, or weighed | Why not |
|---|---|
| Where the calls disagree, take the commit at the start of an export | It mended a head that trails for good. But a model-run check (`t-losses/04`) had one stale cache serve both the status and the export, and a commit from before a move went out. To wait 90 s first would only make that rarer |
| Disown nothing for as long as the calls disagree | An account would stand for good at a host whose `getLatestCommit` is stuck |

**What remains.** An account that has moved within the week still waits for a head. Going by the code, commits in doubt that outgrow the room become a `#sync`.

**Tests.** `TestAHeadThatTrailsCostsAnAccountWithNoRecordedPastNothing`, with trails of 5 s and 50 s, and `TestAnAccountWithNoRecordedPastLosesNoParkedCommitWhileRoomIsShort`, at the case's size. `TestAHeadThatTrailsDisownsNoFirstCommit` has 300 commits and a trail of 80 s, and expects the bug for one with no end, and `TestCallsThatDisagreeCostAMovedAccountNoCommit` has either call off.
