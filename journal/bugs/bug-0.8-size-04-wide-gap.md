# size/04: after a wide gap, accounts stood for minutes with no notice

**Found by** a model-run check, in `finds-0.8/size`.

**How it showed.** A host's stream lost one commit of each of 20,000 accounts. After 150 s, 16,448 had neither a `#sync` nor `desynchronized`. In the first 105 s, 214 were mended.

**Causes.** The two minutes began only when a check had heard the host. And a check that waited for the stream was suspended until the next round of the marks, which first asked about every later account.

**Fix.**

- From version 9 the state has the clock (`accounts/overdue.go`). It runs while a later commit is parked, and begins again at each new head. Commits in doubt may be strays, and disputed ones a stranger's, so those are still left to their checks.
- Once a second, the round resumes the suspended checks whose wait is over, before it begins another. That needs no call to the leader.

The case holds. It had 6,132 accounts mended after 100 s, at about 70 a second, where the host's eight calls of 50 ms allow 80.

With 200,000 accounts, the last was mended or told 189 s after the relay had read the last commit.

**Cost.** A timer row for each account that parks a commit, and two `#account` events for each that waits over two minutes, now also during a long download. A tick tells 2,048 accounts, so a gap that opens faster than that is told later.

**Test.** `TestAWideGapIsToldInTimeAndMendedAtItsHostsPace`. Without the fix, half of its accounts are neither mended nor told.
