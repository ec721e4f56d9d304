# An old host's refused commit went out after a return (K119, X6)

**Found by** a model-run check of the known bugs.

**How it showed.** A `did:web` left, its old host wrote, and it returned with a `#sync`. The stray went out before that. A slow clock did the same for a `did:plc`.

**Cause.** Behind a break, a commit was kept unless its date lay in the absence, and an undated move has none.

**Fix.** [One rule](../dates-only-ask.md), from version 7 on: behind a break only a commit that is sure to be from after the move is kept.

**Elsewhere.** A deactivation, a failing export and a full parking place also let dates decide. They now leave such commits parked, or have them read again.

**Tests.** `TestNoDateLetsOutACommitFromBeforeAMove`. The accounts' simulation no longer excuses any stray.

**Cost.** Valid commits from before the departure, or just after an unannounced return, are dropped with the strays if a break follows them.

**Its check** found [faults in the first version](../dates-only-ask.md#what-its-check-found).
