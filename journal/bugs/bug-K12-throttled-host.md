# K12: a throttled host can overrun its own replay window (open)

**Found by** model-run soaks.

**How it shows.** Commits leave the host's window before the relay has read them, and a `#sync` stands in.

**Why no fix is possible.** While a host writes faster than its limit, what waits grows without bound, so any place for it fills, whether at the host or at the relay. Reading it sooner, to a spool or to the feed, spends the link and the disk that the limit is there to protect.
A host also does not say how long its window is. The break is announced, as P2 asks.

**Attempts.** Both were built, and neither was kept.

| Attempt | How it failed |
|---|---|
| Read a limited host to the end of its stream, and keep what waits in its lane | The lane then has no bound, and a restart empties it: `TestAThrottledHostDoesNotOverrunItsWindow` still got 2 of 301 commits. On disk it would outlast the restart, and have no bound there |
| Let an event pass the limit once it is old enough to be in danger, with 3 s standing in for the window | The limit becomes a delay. In `TestAHostsOwnLimitsStopOnlyIt` the host got 183 events through, where 60 are allowed |

**Tests.** `TestAThrottledHostDoesNotOverrunItsWindow` is expected to fail.
