# kept/04: a small node never finishes its index

**Found by** a model-run check, in `finds-0.8/kept`.

**How it showed.** An edge of 512 MiB beside a keeper of 4 GiB answered every lookup with 503, blamed its disk, and was healthy.

**Cause.** A large file's run stayed in memory until later runs had half its size, and no later file was read while so much was in memory.

**Fix.** Adjacent runs in memory that exceed their allowance are written out, before any other merge. Without that order they could become sources of a merge of the whole index, and the node would read no file until that ended. Since the newest runs are now often being written, crowded ones are looked for in every group of idle runs, and not only in the last. Health names an index that has neither read a file nor given a view for a minute.

**Test.** `TestLittleStaysInMemoryWhateverTheSizesOfTheFiles` and `TestHealthNamesAnIndexThatStandsStill`. The case holds.
