# L6: the window was cut to the shortest retention for a moment, for good

**Found by** model-run checks of the operator's tools and of leads from the code.

**How it showed.** A restore, a drain, an absence or the replacement of the voter with the longest `--retention` expired all 208 events within a second. So did two seconds of a mistyped value.

**Cause.** The leader took the longest value among the voters of the moment, and trimmed to it each second.

**Fix.** The state keeps the retention (`state/members/retention.go`). A sequencer counts once it has had a vote, until it is removed. A lower value must stand for 5 minutes of log time, under a warning in health and the log, and each new value starts again.
A restore keeps the value, also from a state of an older version. While a store is full, one of its segments expires early every 3 s, since lowering the retention is the documented way out of that.

Counting every sequencer would have let a spare with the default 72 hours fill the disks of a cluster that keeps one.

**Cost.** Version 5; until then the old rule holds. Room that is not urgently needed comes back 5 minutes later.

**Tests.** `test/regress/restore/retention_test.go` fails at afaf386. `room_test.go` and `state/keeping_test.go` cover the new rules. All five cases hold.
