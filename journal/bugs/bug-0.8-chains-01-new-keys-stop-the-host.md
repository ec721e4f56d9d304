# New keys in a backlog stopped the whole host (chains/01, and review/01's second case)

**Found by** model-run checks, `chains` and `review`.

**How it showed.** 3,000 accounts had 15 commits each under a key that their host then replaced. The host was dialled 397 times and streamed 8.9 million events, for a log of 65,000. Its other accounts waited over 8 minutes.

**Cause.** Beyond 1,024 accounts, a refused commit left only its place in the account's row. Before its resync each account set the whole host back to that place, and restarted its reader, for commits that had to fail again.

**Fix,** from version 9.

- The row keeps the key with which the commits failed. The host is not set back while that is the account's key.
- A reading is followed by a rest of twice its time, from 10 s to a minute. The rest counts from the reading's last progress, so a host that replays nothing needs no timeout. An account that asks meanwhile gets a turn, and is not checked until then. All whose turns are due share one reading.

| Weighed | Why not |
|---|---|
| Go back to the lowest place of any account | That may be a stranger's, or days old, and is seldom wanted |
| The host keeps the lowest place that was asked for, and the account counts as served at once | A status from the stream would then pass the commits during the rest |
| Leave the account marked while it waits | Each check would fetch its repository again, only to be refused |

**Cost.** An account can wait for a reading and a minute before its own begins, and is not called `desynchronized` meanwhile. At a host of over 1,000 accounts that sends over 1,500 events a second, its place can pass out of reach in that minute. A status no longer waits for commits that fail with the account's key. A later model-run check lost 20 commits that way, of accounts that were deleted or taken down 30 s after them, and whose new keys the directory showed only then. That was already so within the 1,024 accounts, and beyond them the needless reading had given the directory more time by chance. It stays, as a limit: nothing tells such a commit from a forged one, and a takedown must not wait for days behind that.

**Tests.** `TestNewKeysInABacklogSetNoHostBack` (without the fix, 653 of 1,124 accounts were behind after five minutes), `TestAHostIsNotReadAgainForACommitThatMustFailAgain`, `TestOneReadingServesAllWhoAskedDuringTheRest`. The state's test rig gave refusals a key, which ingest never did. It no longer does.

**Cases.** Both of chains/01 hold. Review/01's second case still showed with this fix alone, and holds together with that find's own. With ten times the accounts, 30,000, the host was dialled twice and streamed 574,059 events for a log of 574,046, and every account reached its head. The case still calls that run a bug: it gives the other accounts a minute, and that backlog takes its host nearly two to send.
