# A status that was withheld after a move was never told

**Found by** the check of [the rule for moves](../dates-only-ask.md), which caused it, a soak, and a model-run check of clients.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A host announced a deletion, and went. Consumers heard nothing | Only a check told them, and that needs an answer | A timer in the state says `desynchronized` after two minutes | `TestADeletionJustAfterAnUnannouncedMoveIsToldThoughItsHostGoes` |
| A new account's short pause was not told | A new handle came during its first lookup, so its past counted as unknown | The lookup is made again | `TestAnOperationDuringAFirstLookupLeavesNoPastUnknown` |
| A `did:web` moved and was deleted during a restart, and stayed active for an hour | The deletion erases the activation, and was older than the lookup that dated the move | After an undated move, a deletion that the host confirms waits no hour | `TestADeletionAfterAnUndatedMoveAwaitsNoActivation` |

The last fix first covered dated moves too. Its check then saw a migration's second try told as `deactivated`, or `deleted`. That was undone: `TestAFirstTrysDeletionLeavesTheNewHostItsHour`.

**Open.** With no answer, `deleted` itself is never told, and a withheld pause that has ended is not told. A first try at the move, by a fast clock, sends the same events, and consumers would purge a live account. A `did:web` whose document names a host between a deleted first try and the second is told as deleted, which that host then confirms.
