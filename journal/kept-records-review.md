# A model-run review of kept records

It read the code of [kept records](kept-records.md), and staged its guesses on one whole node, on virtual time. The tests are in `test/regress/backfill/unseen_test.go`.

## Found

- **A partial answer looked whole.** A host's `listRepos` failed, and the first import ended without it. A backfill had 4 records of 7, while `_backfill` showed 1 account of 1 and none owed.
  It now counts `unlistedHosts`, and the command warns of them. Plans are still answered, as with owed accounts, or one dead host would stop every backfill.
- **KR1, since [fixed](kept-records.md#what-a-plan-lacks).** A delete that the stream left out reaches the files as a `sync`, which only ends rows for plans with a later tip. A client sets the tip by `beforeSeq`, and so gets that record until a purge.
  Such a request looks like a later page of a running snapshot. A fix must tell the paths that an entry brings back from those that it drops.

## What held

Cut-over cursors on a relay that was idle for longer than its window. A jump of seqs. A damaged only copy. Exports with paths that look like topics. Plans for 10,000 DIDs or 100 long
collections, and malformed filters. Deactivations, deletes and returns that only a sweep shows. A redaction with a restore right after it.

## Leads, none of them staged

- `getBlock` and `getSegment` have no rate, and each asks the leader for a barrier and up to 1,024 files. A made-up name costs the barrier on a relay that keeps nothing, too.
- A finished block is outside the server's budget of memory. Slow readers of made-up names could hold 1,024 large blocks, and 64 segments of 128 MB.
- A plan whose tip falls inside an entry has the `sync` and only some of the records. The account is owed meanwhile, but the command asks that only before it plans.
- The import skips an account by its present status, while a debt needs a told one. An account that is inactive for a moment, untold, might get neither.
- A host counts as listed once its first sweep ends, which may be before its accounts have all been looked up.
- Without `--keep-records`, the first store still asks the leader for the state three times a second. Reading showed no other cost.

## Quiet accounts after a reader's death

`faults/backfill` failed once at 9da35158: every app lacked the older records of the same four accounts. A first sweep was recorded as done while its unknown accounts were still being looked up.
If the reader then died, the next one learnt the rest only at its regular sweep, up to an hour later, and backfills lacked them with no sign. Staged, one had 100 records of 300.
The sweep is now recorded when the lookups end (`TestQuietAccountsAreImportedThoughTheirHostsFirstReaderDies`). The failed run's logs do not prove that this was its cause.
