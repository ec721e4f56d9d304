# K12: a throttled host can overrun its own replay window (open)

**Found by** model-run soaks.

**How it shows.** Commits leave the host's window before the relay has read them, and a `#sync` stands in.

**Why no fix is possible.** While a host writes faster than its limit, what waits grows without bound, so any place for it fills, whether at the host or at the relay. Reading it sooner, to a spool or to the feed, spends the link and the disk that the limit is there to protect.
A host also does not say how long its window is. No code was tried. The break is announced, as P2 asks.

**Tests.** `TestAThrottledHostDoesNotOverrunItsWindow` is expected to fail.
