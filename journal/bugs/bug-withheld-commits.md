# A restore relayed what an account wrote while it was taken down

**Found by** a model-run check of the operator's tools. 1879d136 does the same.

**How it showed.** Take a backup, take an account down, let it write, restore it, and go back to the backup. What it wrote meanwhile went out as commits, where a `#sync` had stood in.

**Cause.** The host sends those commits again, and by then the takedown and its reversal have both been applied.

**Fix.** From version 7 an account that is taken down notes the highest rev that is sent of it. The reversal's ruling names the revs from its head to that one, and a state that lacks the ruling withholds them (`accounts/withheld.go`). The commits before and after still go out, and a resync bridges the gap.

The first version took the rev from `Seen.Rev`, and changed nothing: ingest refuses such commits itself, so they arrive as refusals. The second heard only the account's own host, and missed one that was taken down before its first lookup. For such an account any host counts, but only for the past.

**Its check** found a loss in the version that believed any host of any account. One forged frame stretched the span to the present. An account whose revs are counters never left it, so after a restore each of its commits became a `#sync`. Now only an account's own host counts once it has been looked up, and the relay's first resync ends every span.

**Not chosen.** To relay the last withheld commit as the `#sync` would keep the next one a commit, but the records feed would give its ops. To repeat the takedown until the host has been read that far would lose the commits before it.

**Cost.** After such a restore, the first commit that followed the reversal goes out as the `#sync`.

**Limits.** A reversal under the sixth release recorded no rev, so nothing can tell its commits. Nor is a rev noted from a new host before the relay has heard of the move. The host's `#identity` and `#account` events from that time go out again, and end at the same status.

**Left open**, from its check. Only a reversal carries the revs. If the takedown still stands at the restore, and is lifted before its host has been read again, they go out. To withhold all up to the reversal's date was not tried: it would not do for counters or wrong clocks. `TestATakedownThatEndsBeforeItsHostIsReadAgainRelaysNothingThatItHadWithheld` is expected to fail.

**Tests.** `TestARestoreRelaysNothingThatWasWrittenDuringATakedown` (regress/restore) failed in all six forms. `TestALiftedTakedownWithholdsTheSameRevsInAStateThatWentBack`, `TestAStrangersRevIsNotWithheld`, `TestNoRevIsWithheldAfterTheResyncThatStandsInForThem` (state).
