# A repeated old status made an active account inactive (V16)

**Found by** a model-run check of commit chains.

**How it showed.** A dispute refused a deactivation and an activation. The host repeated both, and consumers had the account as inactive for 18 s.

**Cause.** A status from below the cursor went out, and was checked only afterwards.

**Fix.** From version 7 on a batch names the statuses that came after higher seqs. One that would change the status has the host asked instead. Going by the stored cursor alone would have held back every status that was set aside.

**Elsewhere.** A repeated activation of an inactive account is withheld too. Commits are known by their revs.

**Tests.** `TestARepeatedStatusOnlyHasTheHostAsked`.

**Cost.** A new status that a host sends out of order waits for a check.

**Again, under a new seq.** The accounts' simulation relayed a first try's `deleted` that its host repeated after the move. Two notices of one instant counted as different ones. An inactive status is now withheld if the last notice was one too and has its time, or if it is older than all that are remembered. Seed 2693 and a story show it.
