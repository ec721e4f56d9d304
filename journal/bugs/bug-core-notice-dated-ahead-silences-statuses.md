# After a reset, one notice that was dated ahead had all later statuses dropped

**Found by** a model-run check of the core.

**How it showed.** An `#identity` was dated a day ahead, and its host later reset its stream. A deactivation, an activation and a deletion then gave consumers only `active: false`.

**Cause.** In a new epoch a status that is older than the last notice counted as a replay, and the last notice never moved on.

**Fix.** From version 7 on a date that is over five minutes ahead makes no replay of a notice whose date is not. Any status that may be a replay is withheld like [one from before a move](../dates-only-ask.md), so the check can still tell a deletion. Bounding the stored date was rejected: the notice itself is known again by it.

**Elsewhere.** A host that gives every notice the same time lost its deletions alike.

**Tests.** `TestANoticeThatIsDatedAheadSilencesNoStatusAfterAReset`.

**Cost.** None.
