# x-records/03: a write during a recall spoiled it for good

**Found by** a model-run check of the fixes, `x-records`.

**How it showed.** A host took 3 s to fail each export, and an account wrote every 2 s for half a minute. After an entry that broke off, a backfill had 1 of its 60 records. After a pause, lookups stayed at 503.

**Cause.** The root to prove was read before the fetch, and the files after it. A mismatch counted as final, and so did rows that went out with no proof.

**Fix.** A recall reads the account just before the files. A mismatch is final only if the head is still the same afterwards. A proof may follow rows that went out with none.

**Cost.** One or two more calls to the leader for each recall. With a list of collections, the files are read once more for a proof that seldom holds. An account that writes during every reading of the files waits for a retry that it does not disturb.

**Test.** `TestAnAccountThatWritesDuringItsRecallGetsItsRecordsBack`.

## Seen and left

**counted twice.** An import adds the accounts that it leaves to the log to `Lacked`, which may have them already. To add only those with no debt would miss one whose debt begins and is paid between two steps of the files, and a count that is too low is the worse error. A right count needs their names.
