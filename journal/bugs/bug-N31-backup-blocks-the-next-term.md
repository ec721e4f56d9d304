# N31: a running backup kept a re-elected leader from leading

**Found by** a model-run check of the operator's tools, at afaf386.

**How it showed.** During a slow download of a backup the leader lost its majority for a moment and won the next election. It then never served, until the download ended.

**Cause.** A term ends only once its calls have returned, and this one waited in a send that ignored the term's context. The caller hangs up only when it hears of a newer leader, which was the node that it blocked.

**Fix.** The backup's writes give up with the term. The only other send under a term, that of receipts, had the same flaw and now runs beside the call.

**Cost.** None: a change of leader already ended a backup.

**Test.** `TestABackupThatNobodyReadsEndsWithTheTerm` (role/sequencer).
