# N91: after clocks were put right, or a machine slept, every valid commit was refused

**Found by** a model-run check of the fix for [W6](bug-W6-wrong-clocks.md), which caused it.

**How it showed.** Three nodes booted an hour slow, and were then stepped to the right time. 600 of 600 commits were refused as `future_rev`, and lost. A suspended machine did the same.

**Cause.** Each node disbelieves a leap for as long as it is large, so all three still *believed* the slow time. They agreed, so nobody asked the directory. And revs were now judged by that time alone, where afaf386 let the wall clock pass them too.

**Fix.** A clock that has leapt is no witness, so the directory is asked, and together with a wall clock it overrules the old time. Until then a node whose own clock has leapt ahead judges revs by that (`Client.Latest`): a refused commit is lost, and a future rev is only its host's fault.

That was not enough, as a second check showed (N03). The old time still counted as proved while the directory was away, and a node that had started with a right clock, and so had not leapt, refused its hosts' backlog.
A time is now proved only while most nodes bear it out, or the outside has been weighed against every clock that differs. Otherwise new sessions wait for the directory, and every node judges revs by the later time.

**Cost.** While a clock has wrongly leapt ahead, its node takes future revs, as at afaf386. Events of the 5 s after a right leap are dated by the old time.

**Tests.** `TestWhichClockCounts` and `TestATimeIsNoLongerProved…` (plan), and `TestOnlyAProvedTimeOverrules…` (control).
