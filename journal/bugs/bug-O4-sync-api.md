# O4: wrong answers of the sync API, and unknown fields in a `#sync`

**Found by** model-run checks of the feeds and of hosts' habits, at afaf386.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `getRepo` redirected to `https:///xrpc/...` | The document named no host | `RepoNotFound` | `TestAnAccountWithNoHostIsNotRedirected` (api) |
| A held account that wrote was not in `listRepos` | A sweep marked it for a check, which a held account never gets | It is listed instead | `TestAHeldAccountThatWritesIsListed` (repair/policy) |
| Without a leader, lists gave 429, or 503 after 6 s | Each waited for the leader in the one slot | They wait before they take it | `TestListsWithoutALeaderAllSaySo` (api) |
| An empty page ended a host's list | | It goes on while the cursor moves, for up to 20 empty pages in a row | `TestAPageIsBoundedInEntries` (outside/outbound) |

## The fields of a `#sync` (case `sync-fields`)

**How it showed.** A `#sync` that stands for a commit had `ops` and `records`, from which the records feed gives that commit's posts. It could be 2 MB.

**Fix.** From format 5 such an event is stored as the plain frame with a second map behind it, the *aside*. The order record says so (`AsPlainSync`), both for a commit behind a gap and for one that ingest turned into a `#sync`. An edge keeps a block's asides behind its last message, where no write reaches, and gives them to the records feed and to the edges below it. Earlier events keep their bytes.

**The checker** read those fields to prove that no commit was thrown away. It now takes the ops from its witness of the records feed. A run without one reads each `#sync` there once the load is over, so no workload changed. One that cannot be read counts as lacking its ops; only one that was redacted meanwhile is excused. It also now refuses ops on a `#sync` that stands for no commit.

**What was not built.** Edges could have stripped the fields from every seq above the upgrade, with no new layout. A restore from before the upgrade would then have changed the bytes at those seqs. An aside as an unsent message would have cost every consumer a test for each event.

**Cost.** Format 5. A run with no consumer of records and a window shorter than itself (`bad-day-whole`) must add one, or its expired `#sync` events count against it.

**Tests.** `TestASyncBehindAGapHasNoOtherFieldsAndKeepsItsRecords` (regress/edge) fails without the fix. `TestASyncThatStandsForACommitHasOnlyTheLexiconsFields` (role/edge) has both sources and the old layout, and `TestTheSyncBehindAGapMustBringItsCommitsRecords` (sim/check) the checker.
