# L11: a host that was read "from now" lost what it wrote during a restart

**Found by** model-run checks of the clients' record and of the operator's tools.

**How it showed.** After `hosts import FILE`, a quiet host wrote during a restart, a failover or a ban. Its commits became a `#sync`, and its `#identity` never came.

**Cause.** The position stayed "live" until the first event, so each new connection asked for "now" again. `drop-backlog` and a host's takedown leave the same position.

**Fix.** The first connection stores its moment in the position (`StreamPosition.Start`). A later one reads from the host's oldest event, and passes over those that are
dated before that moment. After an import the moment is set a day early, for slow clocks: an earlier event does no harm there. The moment sits in the
digest, which a live position did not use, so the format is the same and an older node ignores it.

That alone went by the host's clock, and was wrong for any host with another: see [N51](bug-N51-from-now-by-no-clock.md). It now serves only until a survey has found the real cursor.

**Rejected.** Bisecting with `FutureCursor`: it takes some 50 dials a host, and not every host sends that error.

**Cost, and what remains.** As for N51.

**Tests.** `TestTracker`, `TestAnImportedHostLosesNothingInARestart`, `TestAHostLosesNothingNewAfterItsBacklogIsDropped`. All four cases hold.
