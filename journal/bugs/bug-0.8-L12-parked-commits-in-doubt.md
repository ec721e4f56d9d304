# Two cases of L12 showed again, for accounts with no audit log

**Found by** a rerun of the cases of [L12](bug-L12-parked-commits.md). Both hold in release 0.8. [An attempt to fix "unrecorded move"](bug-0.8-known-unrecorded-move.md) had their commits wait for a second head.

| Case | How it showed | Cause | Fix |
|---|---|---|---|
| `trailing-head-drops-parked` | Three commits behind a gap were dropped while `getLatestCommit` trailed for 5 s | The answer paired that call's old commit with the new rev of `getRepoStatus`. That looks like an import, which disowns every commit in doubt up to that rev | While an account is in doubt and `getLatestCommit` has the lower rev, the answer is the rev alone |
| `K11-room` | 159 or all of an inactive account's 200 large commits did not come | No commit in doubt goes out before the stream has brought the head, and they did not fit on the disk together | They [wait for no second head](bug-0.8-x-hosts-02-second-head-costs-commits.md) |

**Cost.** If a host gives an import's fresh rev only in `getRepoStatus`, a `#sync` may stand in for its commits in doubt.

**What remains.** An account that has moved within the week still waits for a head. Going by the code, commits in doubt that outgrow the room become a `#sync`.

**Tests.** `TestAHeadThatTrailsCostsAnAccountWithNoRecordedPastNothing`, with trails of 5 s and 50 s, `TestAHeadThatTrailsDisownsNoFirstCommit`, and `TestAnAccountWithNoRecordedPastLosesNoParkedCommitWhileRoomIsShort`, at the case's size. Each fails without its fix, and passes ten seeds of ten.
