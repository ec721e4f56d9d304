# L11: a host that was read "from now" lost what it wrote during a restart

**Found by** model-run checks of the clients' record and of the operator's tools.

**How it showed.** After `hosts import FILE`, a quiet host wrote during a restart, a failover or a ban. Its commits became a `#sync`, and its `#identity` never came.

**Cause.** The position stayed "live" until the first event, so each new connection asked for "now" again. `drop-backlog` and a host's takedown leave the same position.

**Fix.** The first connection stores its moment in the position (`StreamPosition.Start`). A later one reads from the host's oldest event, and passes over those that are
dated before that moment. After an import the moment is set 5 minutes early, for slow clocks: an earlier event does no harm there. The moment sits in the
digest, which a live position did not use, so the format is the same and an older node ignores it.

**Rejected.** Finding the newest seq at the first dial. Bisecting takes some 50 dials a host. Reading to the end downloads every host's window, or the very flood that
the operator has dropped, and still needs the moment for a restart meanwhile.

**Cost.** A host with no event yet is read from its oldest event by each new reader. Such a host is quiet, so that is usually little. After `drop-backlog` it may be the flood, which is passed over unverified.

**What remains.** Events of a host whose clock is over 5 minutes slow can be passed over, if they are its first and were made while it was not connected.

**Tests.** `TestTracker`, `TestAnImportedHostLosesNothingInARestart`, `TestAHostLosesNothingNewAfterItsBacklogIsDropped`. All four cases hold.
