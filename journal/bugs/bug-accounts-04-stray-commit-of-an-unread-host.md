# A commit from before a move went out if its host had not been read

**Found by** a model-run check of accounts.

**How it showed.** A host wrote a commit, dropped it for a fresh import, and got the account 40 s later. Consumers got that commit, and a `#sync` for the first valid one.

**Cause.** After a first move, a commit waited for its host's head only if ingest had seen it wait for the directory.

**Fix.** [One rule](../dates-only-ask.md), from version 7 on: after any move, a commit that may be from before it waits for the head.

**Elsewhere.** A move before the first lookup is now dated from the audit log too. A parked commit no longer stands in for the head of a host that names none.

**Tests.** `TestWhatANewHostWroteBeforeAMoveDoesNotGoOut`, `TestNoDateLetsOutACommitFromBeforeAMove`.

**Cost.** The first commit within five minutes of an unannounced or undated move waits for one check, and 10 s more if it is dated before the move.

**Its check** found [faults in the first version](../dates-only-ask.md#what-its-check-found).
