# M26: a first sweep resynced sound accounts

**Found by** a model-run check of repair.

**How it showed.** Of 5,000 silent accounts at a new host, 600 were downloaded and got a `#sync`.

**Cause.** An account that was learnt while the sweep ran was at the host by its end, but had not been when its page was read. Since [W8](bug-W8-untold.md) it then counted as left out of the list. Its check took any recent head for a gap.

**Fix.** An account that was resolved since the sweep began, by the cluster's clock, is not missed. And a listed account that is still at its listed head, from before its host was added, is in step whatever marked it.

**Tests.** `TestAccountsThatAreLearntDuringASweepAreNotChecked`, `TestJudge`.
