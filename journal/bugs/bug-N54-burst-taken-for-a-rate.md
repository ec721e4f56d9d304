# N54: a burst of small hosts stopped the largest honest one

**Found by** a model-run check of [H2](bug-H2-lasting-flood.md)'s fix, which caused it.

**How it showed.** On a young relay four new hosts brought 4 MB each, once. The largest host then waited 105 s, with two thirds of the disk free and health `ok`.

**Cause.** Both rates that the promise of room went by were means, so 16 MB passed for 200 MB to come.

**Fix.** It goes by the median of twelve periods, which make up a 32nd of the stay, and leaves out events that came late. Health warns when the largest host is over its own limit.

**Cost.** The promise begins only once the small hosts have written for half of that time. A flood has no more than its burst by then.

**Test.** `TestABurstOfSmallHostsIsPromisedNothing` (sequencer/plan).
