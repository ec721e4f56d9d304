# core/08: a node whose log was not read stopped relaying its hosts

**Found by** a model-run check of the core.

**How it showed.** One node's stderr was a full pipe. Each of its hosts stopped at its next log line, while every probe said `ok`.

**Cause.** Each line was written in its caller's goroutine.

**Fix.** All lines pass one queue of 1 MiB (`system/spill`). When that is full they are dropped, and a later line gives their number. A line that finds the queue empty is awaited for up to 10 ms, so that a crash does not lose what led to it.

**Cost.** A log that is read too slowly has gaps.

**Test.** `TestALogThatIsNotReadHoldsNobodyUp` (cli).
