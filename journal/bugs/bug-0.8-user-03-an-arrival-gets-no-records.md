# user/03: an account that moved in got no records, and apps no notice

**Found by** a model-run check, `user`, on two reference hosts.

**How it showed.** An account with 5 posts moved to the relay's only host. An app got `identity` and `account`, and then nothing until its first write.

**Cause.** Its head had the former key's signature, so its check never ended, and it had neither a head nor a listing. No export is fetched for such a debt, and it was made as one that apps had heard of already.

**Fix.**

- A check that finds such a head, for an account with none, lists the account at it. A sweep would do the same for an older head, with no proof either. The records are then owed as any quiet account's are, and their export is verified under the former key. This needs no `--keep-records`.
- From version 9 on, the debt of an account with no head is told after 5 s, like any other.

**What failed.** To list only accounts that have moved: the state knows that only of a former host that the relay has had. To spare those with a refused commit: the reference host sends that very head as a `#sync`.

**Cost.** The export is fetched twice. An account whose first commit comes over 5 s after its `#account` gets a `RecordsOwed` that needs no records. A debt with no head from before version 9 is not told, but its check lists the account anew.

**Tests.** `TestAnAccountThatMovesInBringsItsRecords` and `TestAppsAreToldOfTheDebtOfAnAccountWithNoHead`.
