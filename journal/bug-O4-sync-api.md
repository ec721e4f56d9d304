# O4: wrong answers of the sync API, and unknown fields in a `#sync`

**Found by** model-run checks of the feeds and of hosts' habits, at afaf386.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `getRepo` redirected to `https:///xrpc/...` | The document named no host | `RepoNotFound` | `TestAnAccountWithNoHostIsNotRedirected` (api) |
| A held account that wrote was not in `listRepos` | A sweep marked it for a check, which a held account never gets | It is listed instead | `TestAHeldAccountThatWritesIsListed` (repair/policy) |
| Without a leader, lists gave 429, or 503 after 6 s | Each waited for the leader in the one slot | They wait before they take it | `TestListsWithoutALeaderAllSaySo` (api) |
| An empty page ended a host's list | | It goes on while the cursor moves, for up to 20 empty pages in a row | `TestAPageIsBoundedInEntries` (outside/outbound) |

**The case `sync-fields` does not hold**, and stays open. A `#sync` that stands for a commit has `ops` and `records`, from which the records feed gives that commit's posts. The bytes at a stored seq must not change, so new events would need a second layout: the plain frame, and behind it a part that edges keep aside. That was designed and not built. The simulator's checker reads those very fields on subscribeRepos to prove that no commit was thrown away, and would lose that proof in every run without a consumer of records. The protocol has consumers ignore unknown fields. `TestASyncThatStandsForACommitHasOnlyTheLexiconsFields` (role/edge) is expected to fail.
