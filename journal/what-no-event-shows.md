# What no event shows

These faults had one shape: something changed, no event said so, and the relay waited for one. Each now has a question that is put again, or a time after which consumers are told.

## An import into an active account (t-record/03)

The reference PDS neither streams nor lists it. [The first fix](bugs/bug-t-record-03-import-into-an-active-account.md) asked only about accounts that had just moved in.

- After a sweep the host is asked for a 24th of its heads (`repair/heads.go`). At 2.5 calls a second that takes 55 minutes for 200,000 accounts, so it runs beside the sweeps: inside one it would put off the comparison after a reset. Choosing accounts by a hash of the sweep's number was rejected, since a host too large for every turn would always miss the same shares. A cursor goes round instead, and a new reader starts it by the clock.
- A new host's `#sync` of an older tree breaks the chain. One from an earlier stay, on a late stream, does so too, and costs one needless `#sync`: 20 of 20,000 seeds of the accounts' simulation fail for that, such as 14797. Only dates could tell the two apart, and a wrong one would leave a wrong copy in silence, so the `#sync` stays. The same host's does not, since hosts replay under new seqs.

**The wrong guess** was that a `#sync` would then follow. On the reference PDS an imported head keeps its old signature and rev, so none can be made until the next commit, and with our own head at the host the account did not count as behind. Now one that has been owed a `#sync` for two minutes is `desynchronized`. `TestAnImportIntoAnActiveAccountReachesApps` shows both forms on that PDS.

## An operation that the directory has removed (field/03)

The state lists each change of host or key, and the leader reads that audit log again at ages from 2 minutes to 72 hours, 12 times (`sequencer/rechecks.go`). [The old check](bugs/bug-field-03-removed-operation.md) then decides. Timers in memory would not outlast a leader, and timers in the state would need a command for each reading. So each round follows the one list at its own distance, and a new leader reads each listed log once.

It reads one log a second, which is all 12 rounds for 7,200 changes a day. Of 5,000 changes at once, each is read within four hours, and at least six times.

## A status that its host never confirms

After two minutes a withheld status is now told as `active: false` with no status. That holds for a pause or a takedown as for a deletion, since apps would show the user in each. The status stays as a hint, so `deleted` follows if the host answers later. An account that has written since is only `desynchronized`.

A model-run check then saw a live account hidden. Its host said "active" at every check, but no check could end, since the head had a former key's signature. An answer that stands for 10 s now ends the hint by itself. The same check saw an earlier status's timer fire for a later one.

## Revs that fall (public/02)

A lower rev counted as a replay unless it came later in the same stream. Now it also has the account checked if it is another host's, or builds on the head. Checking every old rev of a renumbered stream was rejected: that would check all of a host's accounts after each reset.

A rewind needed the same answer twice, which a busy account never gives. The first fix took any two answers below our head, and a model-run check showed that calls which trail the stream by 25 s give those too. So a commit must also have marked the account between them.

## A mirror that lacks an account (public/01), and a restore (soak/01)

Both waited for a second sign that never came. A refusal of `getRepo` that names an inactive status now counts as any other, once the host has called the account active 10 s later.

After a restore an extent has no holders until the stores report. One rule took that for lost, and the other, which asks the host again, for not yet missing. Noting the commit in that case was the proposed fix. It would still have dropped one that a late store has and its host has not. So an unconfirmed extent is lost only after the stores' two minutes, and whatever is lost is asked for first.

## Tests that changed

| Old | New | Reason |
|---|---|---|
| `TestADeletionJustAfterAnUnannouncedMoveIsToldThoughItsHostGoes` | The same, and `TestAnAccountThatWasHiddenGetsItsHostsStatusOnceThatAnswers` | It demanded `deleted`, which [may be false](histories-that-look-alike.md). It now demands that the account is hidden |
| `TestAPauseJustAfterAnUnannouncedMoveIsToldThoughItHasEnded` | `TestAPauseJustAfterAMoveIsNotToldIfItHasEnded`, with two controls, also after three quick moves | The same pair |
| `TestAfterAJumpAResyncWaitsForTheStoresToConfirmParkedCommits` | The same | It now demands the second reading before the `#sync` |

Outside tests, 409 lines were added and 54 deleted.
