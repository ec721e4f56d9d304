# Bounds on the excuses of the accounts' oracle

**The problem.** The oracle excuses a missing commit for nine causes, and nothing bounded how often. A model-run check counted 926 of 57,837 commits under the two for moves, where release 0.7 had 7. The excuse `cutOff` also goes by the heads that the relay has heard, so it could not see a relay that asks too late.

**The bounds** are in `test/dst/accounts/excuses_test.go`, for 300 seeds. One burst excuses about 100 commits, so each bound is half again to several times the highest of six runs, from seeds 1, 1001 and so on.

| Excuse | Of 100,000 commits, in six runs | Bound | With heads that come too late |
|---|---|---|---|
| `barred` | 3,305 to 4,258 | 6,500 | 5,517 |
| `unnamed` | 1,533 to 2,843 | 4,000 | 3,423 |
| `putOff` | 354 to 1,356 | 2,200 | 1,683 |
| `cutOff` | 745 to 1,029 | 1,600 | **2,937** |
| `belowRewind` | 150 to 398 | 700 | 388 |
| `movedAgain` | 8 to 387 | 700 | 142 |
| `outOfOrder` | 10 to 96 | 200 | 42 |
| `pausedHost` | 0 to 25 | 100 | 0 |
| `beforeChain` | 0 to 2 | 20 | 1 |

So a loss shows once it about doubles what an excuse covers. A smaller one does not.

**Accounts with a past** need no bound, since an old move excuses nothing. `TestSeedsWithAPast` has every account move or return a year before, and passed seeds 1 to 400. `TestADoubtThatNeverEndsIsCaught` demands that the rules of version 8 lose a commit there.
