# user/01, user/02: an account stayed empty at a head that the feed cannot reach

**Found by** a model-run check, `user`, on two reference hosts.

**How it showed.** Apps dropped an account's records at a pause or a takedown, and none came back until it wrote.

| The host's head | Why no entry came |
|---|---|
| Older than the feed's, after a post during a move | A former key counted only while the feed had no head. The kept rows needed a host that named the feed's head |
| Newer, after a write during a takedown and then a move | The same key. No `#sync` can carry that head |
| Newer than the one that the host lists, which was all that the feed had | The sender waited for the stream to bring it |

**Cause.** An entry may be of a head that the feed cannot reach, if the host names it. That was allowed only for an older one, under the present key.

**Fix.**

- A former key counts for a head of its own time that the present host names, as long as the feed has no head from after that time. So a thief of an old key can replace nothing that the account has since written under a newer one.
- A newer head is sent as it is if a former key has signed it, or if it is the very head that the import verified and the feed has none.
- If the export fails, [the kept rows go out](bug-0.8-kept-06-a-takedown-needs-the-host-to-be-undone.md), also when the host has gone back.

**Cost.** An export with a wrong signature costs a call for its head and a spare lookup, now also for an account that has a head.

**Left.** While the feed and the host differ, lookups get 503. The whole feed still gets its `#sync` only at the account's next commit.

**Tests.** `TestAnOlderHeadUnderAFormerKeyBringsTheRecordsBack`, `TestANewerHeadUnderAFormerKeyBringsTheRecordsBack` and `TestAnAccountWhoseHostListsAStaleHeadIsRestored`, with 50 to 60 records, all had 0 before. `TestAFormerKeyCountsForNothingOnceTheFeedHasALaterOne` guards the limit.

**Its check** (`x-records`) had the present host add a record with a key that the account had replaced there, by dating the rev back. Once the feed has a head, a former key now counts only if the account left it at another host, as in both reports. A host that also has the former host's key can still do that, and `docs/limits.md` says so. The test is `TestAFormerKeyAddsNoRecordToAnAccountThatTheFeedHas`. The two tests above changed only the key, which is that very history, and now move the account as the reports do.
