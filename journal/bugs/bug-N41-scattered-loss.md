# N41: one lost extent among several writers' stopped rewriting, and `Lost` never showed

**Found by** a model-run check of the fix for [W4](bug-W4-false-losses.md), which caused it.

**How it showed.** The extent's events were hundreds of short runs. No row `Lost` came in ten minutes.

**Cause.** Each run waited 1.5 s for its second look, so a draft was dropped as stalled before its walk had ended.

**Fix.** A reader remembers since when each file has lacked events. A run needs no second look if its file was found to lack some 1.5 s before, and again within the last 10 s. That also spares a consumer which passes the runs one by one.

**Cost.** None.

**Test.** `TestTheRunsOfOneLostExtentShareASecondLook` (edge/assemble).
