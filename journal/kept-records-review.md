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

## A second review: digests, losses and purges

It read [what came next](kept-records-at-scale.md). Each find failed before its fix. The tests are in `resuming_test.go` and `purge_test.go`.

| Found | Cause | Fix |
|---|---|---|
| A listing missed an account for good | A page was lost, its account updated its only record, and the page was asked again. Both attempts had one id, and the next page went on from the lost one | Each page has its own id |
| After a restore, a saved listing gave 0 accounts of 2 | The import was made again, with the same seqs for other rows | Imported seqs keep up with a quarter of the clock, at each new import and each jump. Two imports can still share seqs if the first ran at over 250,000 rows a second, averaged up to the restore |
| A cursor from before a new relay was answered with no error | *Since* is the last event's time, and there was none | Such a scope notes its birth |
| Right after a mend, a plan had 0 records of 3 and lacked nothing | The debts were made and paid between two looks of the keeper | The state counts them itself, until the keeper has seen that |
| So did a later page of a plan from before the loss | Its tip lies before the entries that mend it | Such a tip counts the lost accounts |
| An old cursor kept a reactivated account hidden for good | A lost file's stand-in had only inactive accounts | It also has those whose last status was in the file |
| A listing left out owed accounts with no sign | | It has `lacking` |
| With deaths beyond memory, plans were given and their blocks refused. One client skips a refused block | Only blocks read the deaths | A plan reads them for up to 2 s. A node that needs longer still gives its first plans |

**KR2, since [fixed](deaths-on-disk.md).** One account's 700,000 updates in 12 minutes stopped every backfill of a node with 512 MiB, until a purge two hours later. Purging sooner would take records from running snapshots. Deaths should be read from disk.

**What held.** Power cuts of any node of three, timed at purges, and no redacted row on any disk afterwards. A host's takedown and redaction. A redaction while a file is lost, and a file made again after one.
A loss during a change of collections, and one on a removed host. A copy with files of 3 KB, digests of two and lists of eight reached the third tier, and stayed true through purges and random lost files, on four seeds.

**Left.** A stand-in has no `identity` rows, and an old cursor is not told so. A lack is only counted, and stock clients do not read the count.
