# store/07: after "erased", a store still had the old extent open

**Found by** a model-run check of the stores. Its records could be read through `/proc`, and its room was not freed.

**Cause.** A stream closed its file only when a record of another extent came.

**Fix.** Removing a copy closes its appender first. Mending and reading hold a file for one step only.

**Test.** `TestAnIdleWriterDoesNotKeepARemovedCopyOpen` (store/disk).
