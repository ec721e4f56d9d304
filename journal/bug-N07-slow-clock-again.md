# N07: a slow clock's live commits were passed over again

**Found by** a model-run check of the fix for [N02](bug-N02-survey-and-silence.md), which caused it.

After `drop-backlog` and one cut connection, a host with a slow clock had all its live commits passed over. That fix had made the lull that ends a replay 30 s, and
had left a host with an empty log on the clock for good. Both are undone, since a flood that is relayed is better than commits that are lost.

**What remains.** If the survey was cut short, such a host's commits before the first lull of 2 s become a `#sync`.

**Test.** `TestTracker`.
