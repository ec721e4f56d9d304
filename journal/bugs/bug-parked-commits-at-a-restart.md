# After a restart, a move, new key or pause stranded the parked commits

**Found by** a model-run record of clients, first in a random soak.

**How it showed.** A stream left out one commit and brought six. The relay restarted, and meanwhile the account moved, changed its key or was deactivated. All 120 such commits never came. One node's crash did the same in a window of under a second.

**Cause.** [Those commits go out first](bug-known-07-parked-commits-at-a-move.md) only while a store vouches for their bytes. After a start none has yet, and the directory's changes are the first thing that is read.

**Fix.** A new host or key, or a batch with an inactive status, waits at the leader, before it enters the log, until those extents can be read (`sequencer/stranded.go`). The state could not refuse it instead, since later changes are already behind it in the log. Giving the commits seqs without a store's word was rejected: after a restore the bytes may be gone, and no edge could pass them.

**Left.** The wait ends after 10 s, and there is then none for a minute, since the whole feed waits too. So the commits still become a `#sync` if their stores stay away for longer, or fail between the wait and the entry. A status that a check has found does not wait, and the commits then stay until the account is active.

**Its check** found two things. At first an inactive status was withheld, for the account's check to bring. If the host's calls failed, a deletion was then never told, and a short pause never was. So it now waits as the other changes do, and `TestAStatusAfterARestartFollowsTheParkedCommitsThoughItsHostsCallsFail` guards that. And in 2 of 7 tries a leader that came back with an empty folder still cost the commits of the accounts that changed within 40 ms. By the code, an entry that is already proposed makes their extent unreadable after the wait has passed. That is open, and no fix was tried. Statuses now fall into that window too, in 7 of 16 tries. The commits then only wait for the next activation, so the withholding was not kept for it.

**Cost.** That wait, and one more read of the account's row for each change in the directory and each inactive status.

**Tests.** All three rows of `TestCommitsBehindAGapOutlastARestartAndWhatWouldStrandThem` fail without the fix. The first case lost none of 150 commits on a lone node or on three, and none of 240 accounts lost any in each of four crashes of one node.
