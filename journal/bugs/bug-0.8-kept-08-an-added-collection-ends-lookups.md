# kept/08: an added collection ended lookups of the old ones, at hosts that fail

**Found by** a model-run check, `kept`.

**How it showed.** A relay that kept posts tried to add likes, and refused them for room. Lookups of posts then got 503 for an account whose host gave no export. The same followed if the likes did fit.

**Cause.** An account that an import cannot fetch gets a debt, which stood for all its collections.

**Fix.** From version 9 on, a debt whose only cause is an import notes that import's epoch. Lookups of older scopes are served. Any other cause clears the note, and so does the opening of an entry. An account that was unkept gets none.

**Left.** The debt stays when its import is taken back, since apps may have been told of it. So the account counts in `lacking`, and gets a `sync` once its host is back. Debts from before version 9 have no note. A widening that succeeds begins a new scope, so it still refuses such an account's lookups.

**Tests.** `TestAFailedImportOfAnAddedCollectionEndsNoLookupOfTheOldOnes` has ten accounts of 200 records. `TestAFailedImportHidesNoRecordThatWasLeftOutAtTheBudget` guards the rule's limit. The case holds.
