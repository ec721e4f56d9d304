# G13: a leader that waited for the time never gave way

**Found by** a model-run check of the fix for [D1](bug-D1-shared-wrong-clock.md), which caused it.

**How it showed.** Three nodes booted with unset clocks, and the one without the outside was elected. Nothing was served.

**Cause.** The wait comes before the tasks that hand over, and only the leader asked for the time.

**Fix.** While it waits, it has the other voters ask the directory. It gives way to one that is told the time, if it then is not. The case flows after 7 s.

**Cost.** None. A voter that reaches only hosts does not count.

**Test.** `TestALeaderThatWaitsForTheTimeGivesWayToOneThatIsToldIt` (regress/leader).
