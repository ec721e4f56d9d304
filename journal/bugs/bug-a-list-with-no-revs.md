# A backfill lacks an account that was listed with no rev

**Found by** a test that failed when a new leader chose its collections a second late, after a host's first sweep.

**Cause.** A sweep that meets an account with no rev gives it a debt only while records are kept. If they are kept only later, nothing knows of the account until the next sweep, and the import closes without it.

| Option, none of them built | Why not yet |
|---|---|
| Call every host's list partial when keeping begins | Hosts that are gone would stay so for good, and a running reader does not look at that flag |
| Keep such debts while no records are kept | Every relay would ask for those heads, and the review drops them on purpose |
| Sweep every host once when keeping begins | The right one. It needs a mark in each host's row that outlives a restart |

`TestAnAccountThatWasListedWithNoRevBeforeRecordsWereKeptIsBackfilled` is expected to fail, and demands the account after the next sweep.
