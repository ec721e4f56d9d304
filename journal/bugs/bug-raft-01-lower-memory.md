# raft/01: a start with less memory dropped the newest changes of accounts

**Found by** a model-run check of the consensus.

**How it showed.** A node with a journal of 2,510 MiB started with a lower `--memory`. 9 of 10 takedowns were undone, and 81 of 90 heads went back, with health `ok`.

**Cause.** A start accepted a journal of up to 9/8 of the table's memory, while the ring that holds it has that memory and 256 MiB. Above 2 GiB the first is more. The newest records then shared pages with the oldest, and were zeroed with them.

**Fix.** The ring alone says what fits (`ring.reaches`), for a start as for each new record. A longer journal is written to the files first, as one beyond 9/8 already was. Snapshots and backups are opened by the same code.

**Elsewhere.** A ring's addresses have 32 bits, and the largest ring ends at 3,904 MiB.

**What is left.** Changes that the bug has dropped have left no trace, so they cannot be mended. Heads catch up by a `#sync`. Takedowns must be made again.

**Cost.** None.

**Test.** `TestAJournalThatIsLongerThanTheRingIsNotReadIntoIt` (accounts/table) uses a small ring, since the real sizes take 3.5 GB.
