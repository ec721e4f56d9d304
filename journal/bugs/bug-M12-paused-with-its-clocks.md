# M12: a machine that was paused with its clocks refused every commit

**Found by** a model-run check of the fix for [W6](bug-W6-wrong-clocks.md). afaf386 did the same.

**How it showed.** After a lone node's machine had stood for ten minutes, 150 of 150 valid commits were refused as `future_rev`, and lost. Health was `ok`.

**Cause.** The directory was asked for the time only when the wall clock left the monotonic one. Both had stood still.

**Fix.** Before a rev can be refused as from the future, its reader asks the directory for the time, and revs are judged by that if it is later (`ingest/outsidetime.go`). This also covers a cluster whose machines were all paused.
A leader with no majority asks each minute as well, which corrects the dates of events and makes health warn. That alone would have lost a minute's commits.

**Cost and limits.** While any host sends future revs, a node makes one `HEAD` request a second, which that host waits for. Only then can a pause still cost a second's commits.
A directory whose clock is fast lets as fast a host through. Most nodes that agree still date events, even if all were paused.

**Tests.** `TestANodeThatWasPausedWithItsClocksLosesNoCommit` (regress/leader) and `TestALoneNodeWhoseClocksHaveStoodStillLearnsTheTime` (plan). The case holds.
