# Valid commits were dropped if a break followed them after a move

**Found by** the check of [the rule for moves](../dates-only-ask.md), which caused it, and by two soaks. It is fixed in part.

**How it showed.** A commit that was not sure to be from after a move was dropped if a gap or a `#sync` followed it. With no change feed, a return's first commit stayed behind a last inactive status: 12 accounts in four soaks.

**Cause.** Only the host's head could place a commit, and a break cuts it off. A move that a lookup showed had the date of that lookup, so its activation looked older.

**Fix.** Such a commit waits for a second reading that is due, and then for a search of the host's export. It is *borne out*, with its ancestors, if the export has a record that it created under a TID, and all else that they have left. That needs no clock. With no change feed, the audit log dates a move. After an undated one, an activation that counts covers what follows it.

The simulation excused 11,333 such commits in seeds 1 to 3,000. It now excuses 179. Two kinds that this excuse had hidden now have their true ones: a commit that was in flight at a departure and that the other host's passed, and one whose host's backlog an operator had dropped.

**Tests.** `TestTheExportTellsValidCommitsFromStraysBeforeABreak`, `TestAValidCommitGoesOutThoughNoHeadLeadsBackToIt`, `TestWithNoFeedTheAuditLogDatesAReturn`. Three weakened tests, and half of a fourth, have their old demands again. Those with a lasting pause or a host that never answers do not: their demands are rows that are expected to fail.

**Cost.** One more export for each such break, for which the account's later commits wait. One more request for each move where there is no change feed.

## What its check found

A model-run check of the first version, mostly on reference hosts.

| Find | Outcome |
|---|---|
| The host's list vouched for commits before a pause. The reference host's list is stale after an import, and named a stray | Undone |
| A profile that was saved at both hosts bore out every stray before it | Only a create under a TID counts, and no ancestor may be refuted |
| An activation that was read late made commits wait for the head, against a fast clock. A cached head then dropped them | Undone |
| A pause, move or new key during the search lost the commits that the head had confirmed | The head is kept |
| A failing export was waited for twice, 228 s | Once. One that hangs still held the account for over 350 s, with no word to consumers |
| After any short absence, short pauses were not told | Only after three quick moves of which the first was not seen announced, for a deletion or with commits in doubt. Without that first condition a soak lost a commit |
| 1,000 later commits, or a passing 404, hid a trace | The oldest are searched, and a refusal is waited out |

## What is left

In each of these a valid commit and a stray give the relay the same bytes, but for a date that a wrong clock can supply.

| Case | The stray that looks the same |
|---|---|
| It left nothing in the export, or the host gives none for 90 s | Any stray that the host has dropped |
| A lasting inactive status follows. The commit waits for the next activation | The host imports the true repository, which its stream does not show, and then pauses. It gives no head or export for an inactive account, and its list is stale |
| A further move or a new key comes before the host's answer | The same, with that in place of the pause. Afterwards the commit is an old host's or key's, whatever the answer |

One could be decided, and is not. A commit whose rev is below a dead branch's is unsure though it follows the activation. Its place in the stream would settle that, but a host that repeats a stray under a new seq gives it such a place too, so the row would have to keep what was known at the activation. [The search's own faults](bug-search-after-a-move-left-open.md) are listed apart.

**An early activation** stays. An activation from two minutes before a move, by a clock that is two minutes fast, on a stream that is two minutes late, has the bytes and the arrival of a true one. Only making every move wait for a head would tell them apart, and the attempt above shows what that loses. An activation no longer covers what a second reading brings from before it.
