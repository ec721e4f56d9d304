# Two set-aside commits of a `did:web` became a `#sync`

**Found by** a soak, once. It is not traced.

**How it showed.** An account had changed its key three times. Its site went down for 28 s, its host answered `FutureCursor` and was read from its start, and the relay was killed twice. The two commits from just before the second kill became a `#sync`. The account's last refusal was for a bad signature, at the time of the second reading.

**Tried.** Two more runs of the soak lost nothing. The guess was that commits under former keys, set aside in one run with the valid ones, take those with them. `TestCommitsOutlastAResetAndACrashWhileTheirSiteIsDown` stages that, and passes. The account in the soak had also moved twice, which the test leaves out.
