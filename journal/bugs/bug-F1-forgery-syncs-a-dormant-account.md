# F1: a forgery caused a `#sync` of an account that had never written

**Found by** the checker, in [the bad day](../last-round-runs.md): twice, for hosts that flood forgeries. The `#sync` was true, but nothing called for it. The fix of [N25](bug-N25-counter-revs.md) caused it.

**Cause.** A rev before 2020 tells no age, so after any refused commit such a head counted as new, if the relay had not yet listed the account. The simulator's accounts start with a rev in 1970.

**Fix.** The head counts as new only if the refused commit could be that head, or one before it: its rev is a counter too, or unreadable. Repair now gets the rev that the state already kept. The leader leaves it out of the command, so the log does not change.

**Cost.** None measured.

**Tests.** `TestAForgeryCausesNoSyncOfAnOldHeadWithACounter`. `TestARefusedFirstCommitWithACounterGivesASync` keeps N25's case. The bad day has not been run again.
