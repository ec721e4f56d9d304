# A resync with no export forgot a refused commit

**Found by** the simulation of accounts, at seed 1099511628382 of `TestSeedsWithLargeCommits`.

**How it showed.** An account had commits parked, and its newest was refused. Its host's calls failed for 90 s, so the parked ones went out with no export. That ended the check, and the account stayed one commit behind until a sweep or its next commit.

**Cause.** Such a resync kept the mark only for a later rev that the host had shown, and a refused one is recorded apart.

**Fix.** From version 9 it asks again. That costs one more check.

**Test.** `TestAResyncWithNoExportForgetsNoRefusedCommit`.
