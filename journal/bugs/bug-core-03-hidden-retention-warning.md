# core/03: the warning before a lower retention could be hidden

**Found by** a model-run check of the core. With the directory down, `--retention 72s` for `72h` deleted the window, and no answer of health had mentioned it.

**Cause.** Health shows only its first condition. So that a stopped feed would show, this warning was left out then, and any error hid it too. The five minutes ran all the same.

**Fix.** It is no longer one of the conditions: health appends it to whatever else it says, and `cluster status` has it as a `Problem`. To count only the time in which it is shown would make the state depend on each node's health.

**Elsewhere.** No other warning precedes a deletion on a timer.

**Test.** `TestAStoppedFeedDoesNotHideThatTheRetentionFalls` (regress/restore).
