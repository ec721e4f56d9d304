# x-records/01 and 02: a later commit was forgotten, and a deleted record was served

**Found by** a model-run check of the fixes, `x-records`. The fix of [kept/06](bug-0.8-kept-06-a-takedown-needs-the-host-to-be-undone.md) brought both, and 0.8 has neither.

**How it showed.** An account deleted a record during its takedown, and was restored while its host gave no export. Backfills and lookups had the record, and nothing counted as lacking. That took a move (01), or a sweep or a second takedown after the host had named a later head (02). The check had two leads besides: a sweep during a quiet account's takedown, and a leader of 0.8.

**Cause.** Nothing recorded that the feed lacks a commit. The rule inferred it from the last refusal, which a move clears, from the rev shown, which a quiet account has none of, and from the text of the operator's note. A leader of 0.8 says nothing, and that read as "not behind".

**Fix.** An account's row has `Ahead`: the highest rev above its own that any of its hosts has sent, listed or named. Only a head in the feed that reaches it ends it. No kept row is recalled while it is above both the feed's head and the export that the rows came from.

The leader also says whether it would know of one (`Tracked`). It would not below version 9, or for an account that has been in question since before that. The rules of 0.8 then hold: no recall for a host that is offline or has gone back, or for an entry that broke off, and a silent host counts only if the account has no mark.

**Considered.** To end `Ahead` when a check finds the account in step. A check also ends if the host refuses to name a head, so that shows nothing.

**Cost.** A rev in the rows of accounts that are behind, and a second read of each debtor's row. A later commit that never belonged to the account's history, or a refused event with no rev, also bars a recall until the next head. The account then counts as lacking until its host gives an export.

**Tests.** `TestNoKeptRowComesBackAfterADroppedCommitAndAMove`, `TestNoKeptRowComesBackOnceTheHostHasNamedALaterHead` and `TestNoKeptRowComesBackOnceASweepHasSeenALaterHeadDuringATakedown`, with 500 records each. `TestOnlyTheHostCanVouchForAnAccountThatIsNotTracked` has the debtor that a leader of 0.8 sends.
