# N52: commits that left their records out timed out in the relay's own line

**Found by** a model-run check of [H1](bug-H1-memory-of-strangers.md)'s fix, which caused it.

**How it showed.** Of 330 such commits at once, 40% became `#sync`s, though the host gave each record in 200 ms.

**Cause.** The 10 s began before a commit's turn, and there were four turns where there had been eight calls.

**Fix.** There are eight. A commit waits in line for as long as its host keeps giving records, and then has its own 10 s. So the loss from about 400 commits, which afaf386 had by its code, is gone too.

**Cost.** Behind a host that gives nothing, a commit can wait 20 s.

**Test.** `TestACommitWaitsItsTurnForAsLongAsItsHostGivesRecords` (role/ingest).
