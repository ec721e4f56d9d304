# `explain` forgot a banned host's stray commit

**Found by** `TestDashboardRemembersAStrayCommitOfABannedHost`, in CI and in 2 of 15 runs on busy cores. Sixty runs with a line of logging all passed, so the cause was found by reading.

**Cause.** A stray counts as the account's last commit only if it arrived after the head was made. Its arrival was worked out from log time, which moves only at ticks, so it could come out a whole tick early. Any later change of its row also made it new again.

**Fix.** The row keeps the date of the entry that first recorded its last rev.

**Test.** `TestAForeignCommitKeepsTheDateOfItsArrival`.
