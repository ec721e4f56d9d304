# edge/04: a rate that is set again charges what was sent while it was lifted

**Found by** a model-run check, in `finds-0.8/edge`.

**How it showed.** A live consumer got nothing for minutes, because its key had replayed 41 MB on another node before the rate was set.

**Cause.** A node took all growth of the leader's total as sent under the present rate.

**Fix.** Growth counts only from a figure that came 3 s or more after the change. One new baseline, as in the report's trial, would leave the other nodes' last sheets, which have up to 2 s at the old rate.

**Cost.** For up to 6 s after a change, each node allows the whole rate.

**Test.** `TestARateChargesNothingThatWasSentBeforeIt`. The case holds.

It also ran with 50 MB at 20 KB/s, which is over ten times the case in seconds of the rate.
