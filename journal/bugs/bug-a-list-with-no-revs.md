# A backfill lacks an account that was listed with no rev

**Found by** a test that failed when a new leader chose its collections a second late, after a host's first sweep.

**Cause.** A sweep that meets an account with no rev gives it a debt only while records are kept. If they are kept only later, nothing knows of the account until the next sweep, and the import closes without it.

| Option | Verdict |
|---|---|
| Call every host's list partial when keeping begins | Hosts that are gone would stay so for good, and a running reader does not look at that flag |
| Keep such debts while no records are kept | Every relay would ask for those heads, and the review drops them on purpose |
| Sweep every host once when keeping begins | It needs a mark in each host's row, and 30,000 sweeps for the few hosts that list no revs |
| Note the account in a table of its own, and make it a debt when keeping begins | Built. It asks nobody anything while no records are kept, and the notes count in `lacking` from the first moment |

A note is not deleted when the account writes, since every account's first commit would then cost the sequencer a read. It is checked when it becomes a debt.

Release 0.7 made no notes, so its data gets them from the first sweep after the upgrade. The changelog has that step.

`TestAnAccountThatWasListedWithNoRevBeforeRecordsWereKeptIsBackfilled` failed before the change.
