# M13: heartbeats that had waited through a pause set the cluster's time back

**Found by** a model-run check of the fix for [W6](bug-W6-wrong-clocks.md), which caused it.

**How it showed.** The only sequencer was paused for 320 s, with every clock right. In 6 of 14 runs, 30 to 110 valid commits were then refused as `future_rev`, and lost. Shorter pauses marked right clocks, and dated events early.

**Cause.** A heartbeat's clock was taken as of the moment at which it was read. Those from the pause's first seconds agreed on a time that was as slow as the pause was long, and that counted as proved.

**Fix.** Delay only ever makes a clock look slow, and by a different amount each time. So a clock that falls behind by over 5 s is believed only once it has kept that time for 2 s (`plan/dial.go`). Until then its last reading runs on.
The reader's question to the directory ([M12](bug-M12-paused-with-its-clocks.md)) no longer depends on its own clock, so a slow cluster time of any cause refuses nothing while the directory answers.

**Option left.** Ignoring heartbeats for a while after a stall misses those that a partition held up, and some came 7 s after the pause.

**Cost.** A clock that is set back is marked 2 s later. Each event takes one more lock.

**Test.** `TestHeartbeatsThatWaitedThroughAPauseDoNotSetTheTime` (plan). The case, which showed it in 4 of 5 runs with three other nodes, held in 4 of 4.
