# A deleted account stayed active

**Found by** a model-run record of clients through faults, once, and not traced there.

**How it showed.** A silent account was listed as deactivated, sent an `#identity`, and was deleted with no event. No `#account` came, and `explain` called it active.

**Cause.** An inactive account with no head is forgotten when it leaves its host's list, which resets its status. One that the feed had named kept its row, as active, and no later sweep missed it.

**Fix.** From version 7 such an account becomes absent, and consumers get `active: false`. The steps were reproduced on the state machine, not on the record's run.

**Left.** A row that was reset before the upgrade looks like that of an account with only an `#identity`. The sync API calls both unknown.

**Cost.** None.

**Test.** `TestAnInactiveAccountThatLeavesItsHostsListDoesNotBecomeActive` fails without the fix.
