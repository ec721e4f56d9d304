# A second try at a move had consumers delete the account

**Found by** a model-run check of accounts.

**How it showed.** A user began a move, deleted that copy, and later moved for good. The relay read the new host from its beginning, and relayed the old `deleted`.

**Cause.** A status went out whatever its date. Only one that ingest had seen wait, after a return, was held back.

**Fix.** [One rule](../dates-only-ask.md), from version 7 on: an inactive status that may be from before the move has the host asked instead. It is kept as a hint, since a host's calls do not tell a deletion from an account that it never had.

**Elsewhere.** A former host's `deactivated` or `deleted` after a return, and a move that precedes the account's first lookup, follow the same rule. An activation still goes out at once: each move has the account checked.

**Tests.** `TestWhatANewHostWroteBeforeAMoveDoesNotGoOut`, `TestAStatusFromBeforeAMoveOnlyHasTheHostAsked`. `TestADeletionJustAfterAMoveGoesOutOnceItsHostLacksTheAccount` guards the real deletion.

**Cost.** Within five minutes of a move that the host has not announced, an inactive status waits for a check, 10 s or more. One that has ended by then is not told.

**Its check** found [faults in the first version](../dates-only-ask.md#what-its-check-found).
