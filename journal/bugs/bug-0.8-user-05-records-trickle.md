# user/05: with default flags, records after a sync came at 80 KB/s

**Found by** a model-run check, `user`.

**How it showed.** 4 MB of posts took 51 s beside other accounts' commits, and 1.3 s without.

**Cause.** An entry had one piece on its way. That shares its node's session with live batches, which wait for a poll of the directory. The harness lifts the directory's limit by default, so no test saw it.

**Fix.** [Many pieces are on their way at once](../pieces-in-flight.md).

**Cost.** Up to a poll's worth of pieces get their seqs together, within the load window. Those behind a refused piece are stored for nothing.

**Tests.** `TestALargeAccountsRecordsDoNotWaitForTheDirectoryAtEachPiece` and `TestManySmallAccountsRecordsShareThePollsOfTheDirectory`. The property test of `cluster/entry` now cuts pieces behind unsettled ones.
