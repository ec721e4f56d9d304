# A healthy cluster with a full window always reported missing copies

**How we knew.** A model-run check with 63,000 segments saw 6 to 12 extents "under-replicated" at all times. A store waited 0.2 ms for each extent between its reports, so 12.6 s, and the state allows 5 s.

**Cause.** Each report cost as much as the whole window: the leader sent every extent, and the store looked at every file.

**Fix.** The catalog keeps its last 16,384 deletions, so the leader can send only what has changed since a store's last plan. The store reviews only what is unsettled: those changes, copies that are not whole yet, and files that were begun or found damaged. It reports every 500 ms. Only the recount, which finds what other programs have done to the files, keeps the old pace.

A longer allowance would have hidden real losses for as long, and left erasure and rewriting at the same pace.

**Tests.** `TestAStoreWithAFullWindowReportsANewCopyWithinTwoSeconds` (role/store) has a plan of 63,000 extents, on virtual time. `test/dst/window` recounts in about one round of eight. [A later run](full-window.md) had 250,000 segments.
