# A page of two moments

**Found by** a model-run check, in `finds-0.8/review`, after the record of release 0.8 had shown it.

**How it showed.** While the feed was behind an account's import, `listRecords` gave a set of records that the account never had.

**Cause.** The log's rows take precedence over imported ones, even if they are older.

**Fix.** Lookups get `RecordsOwed` while the feed has a head below the import's. The leader reads that both before and after the state that dates the page. With one reading, as in the prototype, the feed could catch up in between, and the page be of the moment before.

**Test.** `TestAPageIsOfOneMomentWhileTheFeedIsBehindTheImport`, which was expected to fail.

**Cost.** An account whose last commit before the import never comes is refused until a sweep or its next commit repairs it.
