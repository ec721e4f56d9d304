# A moved account whose first commit was parked stayed active after its takedown

**Found by** a model-run check that recorded clients through faults.

**How it showed.** An account moved unannounced, and its new host streamed a commit behind a gap, and then took it down with no event. After 165 s consumers still had it as active.

**Cause.** A new host has an hour to activate an account. Only a relayed commit or an activation ended that.

**Fix.** From version 7 on a parked commit ends it too, if it is dated after the move, and so does a head that the host names. The date only decides when the host's answer is taken. The first version allowed five minutes before the move, and its check got a false `deactivated` from an early write.

**Elsewhere.** A withheld status that is dated after the move ends it as well.

**Tests.** `TestANewHostThatShowsTheAccountAsActiveHasNoMoreTimeToActivateIt`.

**Cost.** None.
