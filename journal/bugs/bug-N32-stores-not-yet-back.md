# N32: a restored sequencer that is no store called the window lost

**Found by** a model-run check of the operator's tools. It is [N12](bug-N12-stores-not-yet-back.md), which has the cause, the fix and the test.
